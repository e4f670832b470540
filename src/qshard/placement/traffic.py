"""How much a placement sends between ranks. Only zeros that the plan proves are left out."""

from collections.abc import Iterator

import numpy as np

from qshard.arithmetic.plan import Phase
from qshard.arrays import Floats
from qshard.placement.grid_shares import share_in_pass, with_psi_reduced
from qshard.placement.moves import Action, LentRound, PassRange, Remap, SpinSwap
from qshard.placement.passes.lent import stage_sent
from qshard.placement.passes.row import Holdings, sites_of
from qshard.placement.passes.table import row_of
from qshard.placement.routes import Routes, Transmission
from qshard.state.layout import conditions_at, mask_of
from qshard.state.ownership import Ownership


class Traffic:
    """Volumes are in units of the largest rank's part of one vector."""

    def __init__(self, ownership: Ownership, ranks_per_machine: int = 1) -> None:
        """Prepare to count what ranks send.

        With `ranks_per_machine`, only what leaves a machine is counted.
        """
        self._ownership, self._holdings = ownership, Holdings(ownership)
        self._routes = Routes(ownership, ranks_per_machine)

    def sent(self, action: Action, phase: Phase) -> Floats:
        """Count what each rank sends for this action."""
        nothing = np.zeros(self._ownership.ranks)
        return sum((each.volumes for each in self.transmissions(action, phase)), nothing)

    def transmissions(self, action: Action, phase: Phase) -> Iterator[Transmission]:
        if isinstance(action, Remap):
            swapped = mask_of(high for _, high in action.swaps) >> self._ownership.shard_bits
            routes, shares = self._routes, self._holdings.sent_shares(action.reached)
            volumes = routes.spin_swap if isinstance(action, SpinSwap) else routes.remap(swapped)
            peers = routes.peers((1 << len(action.swaps)) - 1)
            yield Transmission(action.vectors * (volumes * shares), peers, share=action.share)
        elif isinstance(action, LentRound) and action.stage in ("send", "compute", "return"):
            sent = stage_sent(action, phase, self._holdings, self._routes)
            yield sent._replace(share=share_in_pass(phase, action.run.start, action.stage))
        elif isinstance(action, PassRange):
            sites = sites_of(action, phase, self._holdings)
            for index, (each, site) in enumerate(sites, action.start):
                for sent in row_of(each).sent(each, site, self._routes):
                    # A gate's row knows which half it sends, and so counts the zeros itself.
                    reached = (
                        each.reached if phase.kind == "operator" and not sent.is_turned else ()
                    )
                    shares = self._holdings.sent_shares(conditions_at(reached, site.layout))
                    share = share_in_pass(phase, index)
                    if phase.kind == "adjoint" and index in dict(action.journals):
                        share = with_psi_reduced(share, phase.vectors)
                    yield sent._replace(volumes=sent.volumes * shares, share=share)
