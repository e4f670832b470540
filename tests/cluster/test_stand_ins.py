"""The stand-in machines of the coordination benchmarks."""

from unittest.mock import Mock

import numpy as np

from benchmarks.coordination.stand_ins import ANGLES, report_of
from qshard.cluster.coordinator.rank_group import RankGroup, Reports


def test_their_reports_pass_the_leaders_check():
    reports = Reports([report_of(rank, 3) for rank in range(3)])
    group = Mock()
    RankGroup.check(group, reports, [np.zeros(ANGLES)])
    group.name_of.assert_not_called()
