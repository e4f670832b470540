"""Copies of a PySCF mean field that have one complete set of integrals."""

import copy
import tempfile
from typing import Any

from qshard.chemistry.molecule import log


def with_one_set_of_integrals(mean_field: Any) -> Any:
    """A copy, without approximations that treat Coulomb and exchange terms differently."""
    if hasattr(mean_field, "undo_soscf"):
        mean_field = mean_field.undo_soscf()
    is_seminumerical = hasattr(mean_field, "undo_sgx")
    if is_seminumerical or getattr(mean_field, "only_dfj", False):
        log.warning(
            "warning: the mean field approximates Coulomb and exchange terms differently, which "
            "no Hamiltonian does. Its orbitals are used with exact integrals."
        )
        mean_field = mean_field.undo_sgx() if is_seminumerical else mean_field.undo_df()
    return private_copy(mean_field)


def private_copy(mean_field: Any) -> Any:
    """One that may be changed, and whose `get_hcore` and `with_df` have every integral."""
    private = mean_field.copy()
    private.scf_summary, private.verbose = {}, 0
    if hasattr(private, "with_solvent"):
        private.with_solvent = copy.copy(private.with_solvent)
    if hasattr(private, "cell") and hasattr(private, "_numint"):
        private._numint = None  # Multigrid moves a part of the nuclei's potential into J.
    fitted = getattr(private, "with_df", None)
    if getattr(fitted, "_j_only", False) and len(private.with_df.kpts) > 1:
        # Without exact exchange only k = k' was fitted. The user's files must not be overwritten.
        fitted = private.with_df = private.with_df.copy()
        fitted._cderi, fitted._cderi_to_save = None, tempfile.NamedTemporaryFile()  # noqa: SIM115
        fitted.build(j_only=False)
    return private
