"""Lists the words that may stand beside a key in an XYZ comment: those that name the molecule.

Any other word may make the key one of a part, of another file or of another state.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial
from typing import TypeAlias

from qshard.chemistry.formulas import NAMED_FORMULAS, atoms_in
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
    r"acid|heme"
    r"|.*(?:eth|prop|but|pent|hex|benz|phen|pyr|hydr|ox|az|nitr|carb|sul[fp]|phos|chlor|fluor"
    r"|brom|iod|cyan|am[im]|form|acet|all|vin|sil|bor|gly|ala|ferr|naph|tolu|trop|fur|thi)"
    r".*(?:[aey]ne|[ia]te|ide|ine?|ium|ole?|one|yl|yde|ic|ane?)"
)
"""A common name, or a stem of chemical nomenclature with one of its endings."""
_METHODS = {"HF", "SCF", "CI", "CIS", "FCI"}
"""They look like formulas."""
_COPIES = {"dimer": (2,), "trimer": (3,), "tetramer": (4,), "cluster": range(2, 100)}
_ORCA_TITLE = re.compile(r"Coordinates from ORCA-job \S+")
_WORD = re.compile(r"[^\s=:;,{}\"']*[^\W_][^\s=:;,{}\"']*")
_FORMULA = re.compile(r"(?:[A-Z][a-z]?|[\d()\[\]+^-])+")
_LOWER_FORMULA = re.compile(r"(?=.*\d)([hcnof])\d*(?!\1)(?:[hcnof]\d*)+[+-]?")

_Fits: TypeAlias = Callable[[Counter[str]], bool]


class MoleculeNames:
    """Knows the names of one molecule, and those of its atoms, which are only its parts."""

    def __init__(self, symbols: Collection[str]) -> None:
        self._atoms = Counter(symbol.rstrip("0123456789").lower() for symbol in symbols)
        self._elements = set(self._atoms)
        self._is_atom = len(symbols) == 1

    def cover(self, text: str, has_whole_state: bool, charge: int, is_of_unit: bool) -> bool:
        """Tell whether all words of this text name or describe the whole molecule.

        A charge beside a multiplicity is hardly an atom's, so an acronym may be a name there.
        A name must have the file's atoms, but for the protons that make up the `charge`. One whose
        formula is not known may stand only beside a unit, which all parts of a molecule share.
        """
        words = [word.strip("().") for word in _WORD.findall(_ORCA_TITLE.sub("", text))]
        words = [word for word in words if not _DESCRIPTION.fullmatch(word.lower())]
        words = [word for word in words if not (self._is_atom and word.lower() == "atom")]
        if (has_whole_state or is_of_unit) and len(words) > 1:
            words = [word for word in words if word not in _METHODS]
        copies = {1}.union(*(counts for word, counts in _COPIES.items() if word in text.lower()))
        fits = partial(self._has_atoms, copies=copies, charge=charge)
        spelled = self._spelled_elements() if words else {}
        names = [word for word in words if word.lower() not in spelled]
        chemical = [word.lower() for word in words if word not in names or _is_substance(word)]
        if chemical and not self._is_called(chemical, spelled, fits, is_of_unit):
            return False
        others = (word for word in words if word.lower() not in chemical)
        return all(self._is_formula_or_label(word, has_whole_state, fits) for word in others)

    def _is_called(
        self, words: list[str], spelled: dict[str, str], fits: _Fits, is_of_unit: bool
    ) -> bool:
        """Tell whether these words are the molecule's chemical name."""
        if formula := NAMED_FORMULAS.get(" ".join(words)):
            return fits(atoms_in(formula))
        parts = [spelled.get(word) or NAMED_FORMULAS.get(word) for word in words]
        if not all(parts):
            return is_of_unit
        # "lithium" is a part of LiH, unlike "lithium hydride".
        return set(atoms_in("".join(filter(None, parts)))) == self._elements

    def _is_formula_or_label(self, word: str, has_whole_state: bool, fits: _Fits) -> bool:
        if word.lower().rstrip("0123456789") in self._elements:
            return self._atoms == atoms_in(word.capitalize())
        is_acronym = has_whole_state and word.isalpha() and word.isupper()
        atoms = atoms_in(_formula_in(word))
        if atoms and atoms.keys() <= (_symbols() if len(atoms) > 1 else set()) | self._elements:
            return fits(atoms)
        return bool(re.search(r"[\d_]|[^.]\.\w", word) or is_acronym)

    def _has_atoms(self, atoms: Counter[str], copies: set[int], charge: int) -> bool:
        wholes = (Counter({symbol: k * count for symbol, count in atoms.items()}) for k in copies)
        return any(
            self._atoms == Counter({**whole, "h": whole["h"] + protons})
            for whole in wholes
            for protons in (0, charge)
        )

    def _spelled_elements(self) -> dict[str, str]:
        """Give the symbol for the name of each of the molecule's elements."""
        pairs = _elements().items()
        return {name: symbol for symbol, name in pairs if symbol.lower() in self._elements}


def _formula_in(word: str) -> str:
    """Return the formula that a word is, also as `nh3` or `NH3_opt.xyz`, or else nothing."""
    parts = [part for part in re.split("[_.]", word) if not _DESCRIPTION.fullmatch(part.lower())]
    stem = parts[0] if len(parts) == 1 and parts[0] not in _METHODS else word
    stem = stem.upper() if _LOWER_FORMULA.fullmatch(stem) else stem
    return stem if _FORMULA.fullmatch(stem) else ""


def _elements() -> dict[str, str]:
    with single_threaded_pyscf("a molecule from its geometry") as pyscf:
        table = pyscf.data.elements
    return dict(zip(table.ELEMENTS[1:], map(str.lower, table.ATOMIC_NAMES[1:]), strict=False))


def _symbols() -> set[str]:
    """List the elements up to xenon. Later symbols, such as U and W, are mostly an acronym's."""
    return {symbol.lower() for symbol in [*_elements()][:54]}


def _is_substance(word: str) -> bool:
    return word.lower() in NAMED_FORMULAS or bool(_SUBSTANCE.fullmatch(word.lower()))
