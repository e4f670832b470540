"""The stand-in ranks' part in a handover. Only the parameter that they hold changes hands."""

from qshard import codec
from qshard.cluster.protocol import orders


def rehearsal_result(node):
    rng = node.cluster.world.rng
    return b"alike" if rng.random() < 0.85 else rng.randbytes(8)


class HandoverStages:
    """Belongs to one launch of one stand-in job server."""

    def __init__(self, server):
        self._server, self._cluster = server, server.node.cluster
        self.ticket = 0
        """Of the stage that is not answered yet."""
        self.wants_pause = self.is_paused = False
        self.predecessor, self.has_reproduced = None, False
        self.restoring = None
        self._was_tested_idle = server.problem in server.node.passed_rehearsals
        self.rehearsed = {}
        """By whether the ranks had given their state away."""

    @property
    def is_tested(self):
        is_vouched_for = self.rehearsed.get(False, 0) == self.predecessor.rehearsed.get(True)
        return self.has_reproduced or is_vouched_for or self._was_tested_idle

    def obey(self, order):
        server, rng, self.ticket = self._server, self._cluster.world.rng, order.ticket
        match order:
            case orders.Hold():
                server.answer(orders.Holding(order.ticket, 0))
            case orders.PauseAt():
                self.wants_pause = True
                server.go_on()
            case orders.Rehearse():
                result = self.rehearsed[self.is_paused] = rehearsal_result(server.node)
                self._comply_after(0.5 * rng.random(), result)
            case orders.GiveState() | orders.TakeState():
                self._meet(order)
            case orders.GoOn():
                self.is_paused = False
                server.go_on()
            case orders.Relink():
                server.join_mesh(order)
                self._comply_after(0)
            case orders.StandBy():
                self._comply_after(0.2 * rng.random())
            case orders.SavePosition():
                assert self.is_paused
                self._comply_after(0.3 * rng.random(), codec.encode(server.save_checkpoint(order)))
            case orders.RestorePosition():
                self.restoring = order.saved
                server.go_on()

    def restore(self):
        report, self.restoring = self._server.restore_checkpoint(self.restoring), None
        self._comply_after(0.3 * self._cluster.world.rng.random(), codec.encode(report))

    def halt(self):
        if self._cluster.has_ready_spares and self.rehearsed.get(False) == b"alike":
            self._server.node.passed_rehearsals.add(self._server.problem)

    def pause(self):
        self.wants_pause, self.is_paused = False, True
        self._comply_after(0.3 * self._cluster.world.rng.random())

    def _meet(self, order):
        key = order.ticket, self._server.launch.first_rank
        ends = self._cluster.transfers.setdefault(key, {})
        ends[type(order)] = self, order
        if len(ends) == 2:
            (giver, _), (taker, taking) = ends[orders.GiveState], ends[orders.TakeState]
            seconds = self._cluster.world.rng.random()
            taker._server.process.call_later(seconds, taker._take, giver, taking.work)

    def _take(self, giver, work):
        ends = giver, self
        if not all(end._is_alive for end in ends):
            for end in filter(lambda end: end._is_alive, ends):
                end._server.process.call_soon(end._lose_other_end)
        elif any(end._server.node.host.is_cut_off for end in ends):
            self._server.process.call_later(1, self._take, giver, work)
        else:
            self.predecessor, self.is_paused = giver, True
            self._server.take_over(giver._server, work)
            for end in ends:
                end._comply_after(0)

    def _lose_other_end(self):
        if self._is_alive:
            self._server.fail("link", "its handover failed", (self._server.launch.first_rank,))

    @property
    def _is_alive(self):
        return self._server.launch and self._server.stages is self

    def _comply_after(self, seconds, value=b""):
        answer = orders.Complied(self.ticket, (value,) * self._server.ranks)
        self._server.process.call_later(
            seconds, lambda: self._is_alive and self._server.answer(answer)
        )
