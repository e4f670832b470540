"""A run that has stored no identity keeps the one that earlier releases worked out for it."""

from types import SimpleNamespace

import numpy as np

from qshard.optimizers.settings import OptimizerSettings
from qshard.storage.manifest import identity_of


def test_new_fields_of_the_optimizer_change_no_identity():
    inputs = {"problem": "p", "initial_params": np.zeros(2), "optimizer": OptimizerSettings()}
    spec = SimpleNamespace(identity="", created_unix_time=1.5, **inputs)
    assert identity_of(spec) == "cf804b1554769fc9"  # As release 0.4.1 gives it.
