"""What goes wrong until the calm. Each seed uses only some kinds, so that each stands out."""

from qshard.cluster.protocol import calls
from qshard.storage.ledger import UnavailableError
from tests.simulation.etcd import written_key
from tests.simulation.world import Process

_SHORT_NOTICE_S = 1
_LONGEST_HOLD_S = 60
_CHANGES = calls.Submit | calls.Stop | calls.Delete | calls.Drain | calls.Lift


class _HeldWrite:
    """It lands when its time is up, or as soon as its condition, having failed, holds again.

    The second is the worst moment: the keys look as they did, and what they stand for has changed.
    """

    def __init__(self, request, land):
        self.request, self.land, self.has_failed = request, land, False


class Faults:
    def __init__(self, cluster, calm_at):
        self._cluster, self._calm_at = cluster, calm_at
        self._world = world = cluster.world
        self._rng, self._process, self._held = world.rng, Process(world, "faults"), {}
        self.past = []
        """The kind of each fault so far, and what it hit."""
        self._busy = set()
        """The nodes whose last fault is not over."""
        self._kinds = [each for each in self._all_kinds if self._rng.random() < 0.4]
        self._gap_s = self._rng.choice([3, 10, 30])
        self._lost_replies = self._rng.choice([0, 0.1, 0.4])
        self._bad_writes = self._rng.choice([0, 0.01, 0.05])
        self._frozen_writers = self._rng.choice([0, 0.03, 0.2])
        cluster.write = self._write
        if self._kinds:
            self._plan_next()
        if world.forced == "crashing machine":
            self._keep_crashing(cluster.nodes[-1])

    def meddle_with_reply(self, call):
        """In the client's thread. It may be slow to ask again, while others act on the run."""
        if self._draw(self._lost_replies * (1 if isinstance(call, _CHANGES) else 0.1)):
            self._count("lost reply", type(call).__name__)
            self._world.sleep(self._rng.choice([0, 3, 15]) * self._rng.random())
            raise ConnectionResetError("reset")

    def after_write(self):
        for held in self._held:
            if not self._cluster.store.would_succeed(held.request):
                held.has_failed = True
            elif held.has_failed:
                self._process.call_soon(self._release, held)

    @property
    def is_over(self):
        return self._world.now > self._calm_at and not (self._busy or self._held)

    @property
    def _all_kinds(self):
        return (
            self._kill_rank,
            self._kill_agent,
            self._kill_leader,
            self._crash_machine,
            self._cut_power,
            self._cut_off_machine,
            self._freeze_machine,
            self._pause_leader,
            self._reset_connection,
        )

    def _draw(self, chance):
        return self._world.now < self._calm_at and self._rng.random() < chance

    def _count(self, kind, detail=""):
        self.past.append((kind, detail))
        self._world.counts[kind] += 1
        self._world.note(f"FAULT: {kind} {detail}")

    def _keep_crashing(self, node):
        if self._world.now < self._calm_at:
            if node not in self._busy and any(each.launch for each in node.servers):
                self._count("kill rank", node.host.name)
                self._kill_rank(node)
            self._process.call_later(0.5, self._keep_crashing, node)

    def _plan_next(self):
        self._process.call_later(self._rng.expovariate(1 / self._gap_s), self._strike)

    def _strike(self):
        if self._world.now < self._calm_at:
            self._inflict(self._rng.choice(self._kinds))
            self._plan_next()

    def _inflict(self, kind):
        is_for_leader = "leader" in kind.__name__ or self._rng.random() < 0.2
        node = self._cluster.leader if is_for_leader else self._rng.choice(self._cluster.nodes)
        if node not in self._busy:
            self._count(kind.__name__[1:].replace("_", " "), node.host.name)
            if mend := kind(node):
                self._busy.add(node)
                seconds = self._rng.choice([1, 10, 30]) * self._rng.random()
                self._process.call_later(seconds, self._mend, node, mend)

    def _mend(self, node, mend):
        self._world.note(f"{node.host.name} is mended")
        self._busy.remove(node)
        mend()
        for server in node.servers:
            server.go_on()

    def _kill_rank(self, node):
        if servers := [each for each in node.servers if each.launch]:
            node.agent.call_soon(self._rng.choice(servers).fail, "crash", "a rank was killed")

    def _kill_agent(self, node):
        node.restart_agent()

    def _kill_leader(self, node):
        node.restart_coordinator()

    def _reset_connection(self, node):
        if ends := [end for process in node.processes for end in process.ends]:
            (end := self._rng.choice(ends)).abort()
            self.past.append(("reset connection", end.other.process.host.name))

    def _crash_machine(self, node):
        node.halt()
        return node.boot

    def _cut_power(self, node):
        node.host.is_cut_off = True
        node.halt()
        return lambda: (node.host.reconnect(), node.boot())

    def _cut_off_machine(self, node):
        node.host.is_cut_off = True
        return node.host.reconnect

    def _freeze_machine(self, node):
        return self._pause(node.processes)

    def _pause_leader(self, node):
        return self._pause([node.coordinator])

    def _pause(self, processes):
        for process in processes:
            process.is_paused = True
        return lambda: [process.wake() for process in processes]

    def _write(self, process, method, request):
        """In a coordinator's thread."""
        store, key = self._cluster.store, written_key(request).decode()
        is_lease = "/cluster/" in key
        if process.node not in self._busy and self._draw(self._frozen_writers / (1 + 9 * is_lease)):
            self._count("writer frozen", key)
            self._busy.add(process.node)
            wake = self._pause([process])
            self._hold(request, lambda: self._mend(process.node, wake))
            self._world.sleep(0)
        if not self._draw(self._bad_writes):
            return store.call(method, request)
        outcome = self._rng.choice(["lost", "unanswered", "late", "repeated", "repeated late"])
        self._count(f"write {outcome}", key)
        if outcome in ("unanswered", "repeated"):
            store.call(method, request)
        elif outcome != "lost":
            self._hold(request, lambda: store.call(method, request))
        self._world.sleep(3 * self._rng.random())
        if outcome.startswith("repeated"):  # As `EtcdClient` does, at another member.
            return store.call(method, request)
        raise UnavailableError("etcd gave no answer")

    def _hold(self, request, land):
        self._held[held := _HeldWrite(request, land)] = None
        seconds = self._rng.choice([3, _LONGEST_HOLD_S]) * self._rng.random()
        self._process.call_later(seconds, self._release, held)

    def _release(self, held):
        if held in self._held:
            del self._held[held]
            self._world.note(f"a held write goes on: {written_key(held.request).decode()}")
            held.land()


class StoreFaults(Faults):
    """Machines are also replaced for good, all at once too, and the store is out of reach."""

    def __init__(self, cluster, calm_at):
        super().__init__(cluster, calm_at)
        cluster.cuts_spare_store = self._rng.random() < 0.5

    @property
    def _all_kinds(self):
        more = self._replace_machine, self._replace_leader, self._replace_all, self._stop_store
        return *super()._all_kinds, *more

    def _replace_machine(self, node):
        node.replace()
        return node.boot

    def _replace_leader(self, node):
        return self._replace_machine(node)

    def _replace_all(self, node):
        for other in self._cluster.nodes:
            if other is not node and other not in self._busy:
                self._busy.add(other)
                boot = self._replace_machine(other)
                self._process.call_later(10 * self._rng.random(), self._mend, other, boot)
        return self._replace_machine(node)

    def _stop_store(self, _):
        self._cluster.store.is_down = True
        return lambda: setattr(self._cluster.store, "is_down", False)


class SpotFaults(Faults):
    """Machines are also withdrawn with notice, and faults come at the stages of handovers."""

    def __init__(self, cluster, calm_at):
        super().__init__(cluster, calm_at)
        cluster.exchange_s = self._rng.choice([0, 20, 20])
        self._gap_s, self._struck_stages = 30, self._rng.choice([0, 0.03, 0.1])
        self._plan_withdrawal()

    def at_stage(self, _, order=None):
        """The leader is about to give this order."""
        if order and self._draw(1 if order == self._world.forced else self._struck_stages):
            self._world.counts[f"fault at {order}"] += 1
            seconds = self._rng.choice([0, 0.01, 0.3]) * self._rng.random()
            self._process.call_later(seconds, self._inflict, self._rng.choice(self._all_kinds))

    def _plan_withdrawal(self):
        self._process.call_later(self._rng.expovariate(1 / 5), self._withdraw_some)

    def _notice_s(self):
        drawn = self._rng.choice([3, 10, 30])
        return _SHORT_NOTICE_S if self._world.forced == "short notice" else drawn

    def _withdraw_some(self):
        if self._world.now < self._calm_at:
            working = [
                node for node in self._cluster.nodes if node.servers and node not in self._busy
            ]
            for node in self._rng.sample(working, min(len(working), self._rng.choice([1, 1, 2]))):
                self._withdraw(node, self._notice_s())
            self._plan_withdrawal()
        else:  # Long steps would only make the calm dear to simulate.
            for node in self._cluster.nodes:
                node.step_s = 0.1

    def _withdraw(self, node, notice_s):
        def end_node():
            if node.agent is agent and not agent.is_dead:
                node.halt()
                node.boot()

        agent = node.agent
        self._count("notice", node.host.name)
        node.on_agent_end = lambda: self._process.call_soon(end_node)
        node.give_notice(notice_s)


class SilentLosses(SpotFaults):
    """Machines also vanish with their disks, so often that saving checkpoints pays."""

    def __init__(self, cluster, calm_at):
        super().__init__(cluster, calm_at)
        cluster.has_ready_spares, cluster.disks.damaged_share = True, self._rng.choice([0, 0.2])
        if self._world.forced == "damaged position":
            cluster.disks.damaged_share = 1.0

    def _withdraw(self, node, notice_s):
        if (lot := self._rng.random()) < 0.3:
            super()._withdraw(node, notice_s)
        elif lot < 0.65:
            self._count("lose disk", node.host.name)
            self._cluster.disks.wipe(node)
            mend = self._rng.choice([self._crash_machine] * 3 + [self._cut_power])(node)
            self._busy.add(node)
            self._process.call_later(5 * self._rng.random(), self._mend, node, mend)
