"""Lists the words that may stand beside a key in an XYZ comment: those that name the molecule.

Any other word may make the key one of a part, of another file or of another state.
"""

import re
from collections.abc import Collection

from qshard.chemistry.pyscf_import import single_threaded_pyscf

_DESCRIPTION = re.compile(
    r"molecule|mol|system|structure|geometry|coordinates|positions|xyz|complex|cluster|test"
    r"|(?:di|tri|tetra)(?:mer|anion|cation|radical)|anion|cation|ion|radical|neutral"
    r"|(?:singl|doubl|tripl|quart|quint|sext)et|ground|transition|state|ts|reactant|product"
    r"|frame|step|image|conformer|isomer|optimi[sz]ed|opt|relaxed|equilibrium|level"
    r"|zwitterion|(?:de)?protonated|generated|created|by|my|gdb"
    r"|a|at|in|of|with|and|[aå]ngstr[oö]ms?|å|ev|eh|ha|hartrees?"
)
_SUBSTANCE = re.compile(
    r"water|ammonia|ozone|urea|acid|heme|di(?:oxy|nitro|hydro)gen"
    r"|.*(?:eth|prop|but|pent|hex|benz|phen|pyr|hydr|ox|az|nitr|carb|sul[fp]|phos|chlor|fluor"
    r"|brom|iod|cyan|am[im]|form|acet|all|vin|sil|bor|gly|ala|ferr|naph|tolu|trop|fur|thi)"
    r".*(?:[aey]ne|[ia]te|ide|ine?|ium|ole?|one|yl|yde|ic|ane?)"
)
"""A common name, or a stem of chemical nomenclature with one of its endings."""
_ORCA_TITLE = re.compile(r"Coordinates from ORCA-job \S+")
_WORD = re.compile(r"[^\s=:;,{}\"']*[^\W_][^\s=:;,{}\"']*")
_FORMULA = re.compile(r"(?:[A-Z][a-z]?|[\d()\[\]+^-])+")


class MoleculeNames:
    """Knows the names of one molecule, and those of its atoms, which are only its parts."""

    def __init__(self, symbols: Collection[str]) -> None:
        self._elements = {symbol.rstrip("0123456789").lower() for symbol in symbols}
        self._is_atom = len(symbols) == 1

    def cover(self, text: str, has_whole_state: bool) -> bool:
        """Tell whether all words of this text name or describe the whole molecule.

        A charge beside a multiplicity is hardly an atom's, so an acronym may be a name there.
        """
        words = [word.strip("().") for word in _WORD.findall(_ORCA_TITLE.sub("", text))]
        words = [word for word in words if not _DESCRIPTION.fullmatch(word.lower())]
        words = [word for word in words if not (self._is_atom and word.lower() == "atom")]
        spelled = self._spelled_elements() if words else set()
        names = [word for word in words if word.lower() not in spelled]
        if names != words and len(self._elements) > 1 and not any(map(_is_substance, names)):
            return False  # "lithium" is a part of LiH, unlike "lithium hydride".
        return all(self._is_name(word, has_whole_state) for word in names)

    def _is_name(self, word: str, has_whole_state: bool) -> bool:
        named = {symbol.lower() for symbol in re.findall("[A-Z][a-z]?", word)}
        if (_FORMULA.fullmatch(word) and named and named <= self._elements) or (
            word.lower().rstrip("0123456789") in self._elements
        ):
            is_one_atom = word.lower() in self._elements and not self._is_atom
            return named == self._elements and not is_one_atom
        is_label = re.search(r"[\d_]|[^.]\.\w", word)
        return bool(is_label or _is_substance(word) or (has_whole_state and word.isupper()))

    def _spelled_elements(self) -> set[str]:
        with single_threaded_pyscf("a molecule from its geometry") as pyscf:
            table = pyscf.data.elements
        pairs = zip(table.ELEMENTS, table.ATOMIC_NAMES, strict=False)
        return {name.lower() for symbol, name in pairs if symbol.lower() in self._elements}


def _is_substance(word: str) -> bool:
    return bool(_SUBSTANCE.fullmatch(word.lower()))
