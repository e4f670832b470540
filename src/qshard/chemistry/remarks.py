"""Refuses a geometry whose comments speak of a unit, a charge or a spin that nothing states.

Each check blanks the phrases that are known to be harmless, and then looks for telling ones. No
pattern here yields a value, so a needless match costs the user one option.
"""

import re

from qshard.errors import InputError

_LETTER = r"[^\W\d_]"


def _words(listed: str) -> str:
    """Join a list into a pattern for any of its words, which a digit or an underscore may touch."""
    return rf"(?<!{_LETTER})(?:{'|'.join(listed.split())})(?!{_LETTER})"


def _any_of(*phrases: str) -> re.Pattern[str]:
    """Compile alternatives in which neither spaces nor case count, but for case in `(?-i:...)`."""
    return re.compile("|".join(phrases), re.IGNORECASE | re.MULTILINE | re.VERBOSE)


_IS = r"""["'\s=:]+"""
_NUMBER = r"-? [\d.]+ (?:e[+-]?\d+)?"
_WHOLE = r"(?:\.0*)? (?! [\d./] | ,\d\b | \s?-?> | \s(?:or|to|and)\s[+-]?\d | \s[2-9]\b )"
"""The end of a whole number that no second choice follows."""

_ATOMIC_UNITS = _words(r"(?-i:au|AU) a\.\s?u (?:atomic|hartree|rydberg)[\s_-](?:length\s)?units?")
_SMALL_UNITS = _words(r"\w*bohr\w* nanomet\w+ picomet\w+ nm (?-i:pm)")
_LENGTHS = _words(r"coord\w* geometry positions? lengths? distances? xyz")
_QUANTITIES = _words(
    r"e e_?tot \w*energ\w* zpv?e dipoles?(?:\smoment)? gradients? forces? gap time"
)
_ENERGY_UNITS = _words("eh ha hartrees? ev kcal kj")
_ANGSTROM = _words(r"[aå]ng\w* å")

_UNIT = _any_of(
    rf"(?: {_SMALL_UNITS} | {_ATOMIC_UNITS} ) (?!\d)",
    r"(?<![^\W_]) (?-i:a_?[0₀]) (?! [^\W_] | \s?= )",  # "a0", but not the lattice's "a0 = 3.6"
    r"\b (?: in\s | units?\W+ ) pm \b",
    rf"""{_words("units?")} ["']? \s? [=:] \s? \S+""",  # a key that was not read
    rf"\b not \s (?:in\s)? {_ANGSTROM}",
)
_UNIT_OF_NO_POSITION = _any_of(
    rf"(?: {_ENERGY_UNITS} | \be ) \s? (?: [/*] | per\s ) \s? (?: bohr | a_?[0₀] )",  # "Eh/bohr"
    r"bohr \s? (?: \^ | \*\* )? -\d",  # "bohr^-1"
    r"(?<![\d.]) \d{3,4} (?:\.\d+)? \s? nm \b",  # a wavelength
    r"(?: \bat\s\d\d? | \d:\d\d ) \s? pm \b",  # a time of day
    rf"units? \W+ (?: {_ANGSTROM} | {_ENERGY_UNITS} | debye )",
)
_ATOMIC_UNITS_OF_QUANTITY = _any_of(
    rf"""
    (?: {_QUANTITIES} (?: \( [\w()/-]+ \) )? (?: [ _]units? )? (?: [ =:]+ {_NUMBER} )?  # E(RHF) = 1
      | (?<![\w.]) -\d+\.\d+  # A negative number is no length.
    ) [ =:(\[/]* (?:in\s)? {_ATOMIC_UNITS}
    """
)
_SHARED_UNIT = _any_of(
    rf"(?: \band | & ) \s (?:the\s)? {_QUANTITIES}",  # "coordinates and energy in a.u."
    rf"{_LENGTHS} \W+ {_QUANTITIES} \s (?: in\s | [(\[] )",  # "geometry, energy in a.u."
    rf"{_ATOMIC_UNITS} .* {_LENGTHS}",  # "energy in a.u., like the positions"
    _words("all both everything too also"),
    r"\b [rd] \S{0,6} \s?=\s? [\d.]++ (?! \s? [aå] (?: ng | \b(?!\.u) ) )",  # "R=3.0" with no unit
)
"""Signs that an energy's unit may be that of the positions too."""

_SIGN = r"[-+⁺⁻\N{MINUS SIGN}]"
_CHARGE = _any_of(
    _words(r"\w*charged? \w*charg chr?g q_?tot n_?elec\w*"),
    _words(r"ions? (?:mono|di|tri|tetra|poly|carbo?|oxy)?(?:[ck]at|an)ion(?:s|ic)?"),
    _words("ioni[sz]ed oxidi[sz]ed protonated deprotonated"),
    rf"{_words('q nel electrons')} \s? [=:]",
    r"/ [qp] [+-]\d",  # a layer of an InChI
    r"\b charges \W+ \d+ \b (?!\.\d)",
    r"\b (?: \d+ | extra | excess ) [ -] electrons? \b",
    r"\b electrons? \s (?: added | removed | attached | detached | more | less | fewer ) \b",
    # A sign that ends a word, as in "OH-", "[Fe]2+" and "Li(+)", but not in "6-31+G" or "A->B".
    rf"(?<=[\w()\]^{{>•·]) {_SIGN}{{1,3}}+ (?! [^\W_] | {_SIGN} | [(\[>*] | \.\d | \)- )",
    # A signed digit by itself, as in "Fe+2" and "SO4^-2", but not in "conformer-2" or "E = -7".
    r"(?: \+ | (?<![^\s^({]) (?<![=:]\s) [-\N{MINUS SIGN}] ) [1-9] (?! [\w-] | \.\d )",
    r"""\w \s \++ (?= $ | [,;"] )""",  # "LiH +"
)
_NO_CHARGE = _any_of(
    rf"(?: charge | chr?g | \bq ) {_IS} [+-]?0 {_WHOLE}",
    _words(r"uncharged (?:no|zero)\s(?:net\s)?charge charge[\s-](?:transfer|density)"),
    r"(?<!\S) (?= \S*\+\] ) (?= \S*-\] ) \S+",  # a zwitterion's SMILES, as in QM9
    r"\b InChI= (?! \S*/[qp][+-]\d ) \S+",
    rf"(?: sigma | Σ ) [_^{{]* [gu]? [\^{{}}]* {_SIGN}",  # a term symbol's reflection
)

_TERM = r"""[AB] _? [12₁₂gu'"] [gu]? | -? (?: Sigma | Pi | Delta ) | [ΣΠΔ] [gu]?"""
_SPIN = _any_of(
    _words(r"\w*spins? \w*mult \w*multiplicity multip? 2s\s?\+\s?1"),
    _words("(?:doubl|tripl|quart|quadrupl|quint|quintupl|sext|hext|sept|oct|non)et[st]?"),
    _words(r"\w*radicals? \w*unpaired open[\s_-]shell"),
    _words(r"magmom magneti[sz]ation magnetic\smoment paramagnetic"),
    rf"{_words('s s_?z m_?s2? uhf nopen n_?alpha n_?beta n_?up n_?down')} \s? [=:]",
    r"\b s (?: (?:\^|\*\*)? 2 | ² ) >? \s? [=:]",  # "<S^2> = 2"
    r"\b (?: uhf\s | (?-i:M)\s?=\s? ) [1-9] \b (?![.-])",
    r"\b T1 \s (?: state | minimum | geometry )",
    rf"(?<![\w.-]) (?-i: [Xa]? \s? \^? [2-7²³⁴⁵] (?:{_TERM}) ) (?![a-z\d=])",  # "3B1", "X2Pi"
)
_NO_SPIN = _any_of(
    rf"(?: spin | \b2?s | \bs(?:\^|\*\*)?2>? | uhf | unpaired | magmom ) {_IS} -?0 {_WHOLE}",
    rf"(?: (?:spin.)? mult\w* | \bm ) {_IS} 1 {_WHOLE}",
    r"spin [ -] (?: orbit | free | density | restricted | singlet )",
)

_TWO_NUMBERS = _any_of(
    r"^ (?! 0[ ,]+1\b ) [+-]?\d [ ,]+ [1-9] (?= $ | [ ,;]+ (?![\d ]*$) )",  # at a line's start
    r"(?<!\d) [ ] (?! 0,?[ ]1$ ) [+-]?\d ,? [ ] [1-9] $",  # at its end
    r"(?<!\S) [(\[] (?! 0[ ,]+1 ) (?: [01] | [+-]\d ) [ ,]+ [1-9] [)\]]",  # "(0, 3)"
)
"""They may be a charge and a multiplicity, other than 0 and 1."""


def require_no_word_of_unit(prose: str) -> None:
    """Refuse prose that names a unit which the positions may have, other than ångström."""
    rest = _UNIT_OF_NO_POSITION.sub(" ", prose)
    if not _SHARED_UNIT.search(rest):
        rest = _ATOMIC_UNITS_OF_QUANTITY.sub(" ", rest)
    if word := _UNIT.search(rest):
        raise _refusal(word, "unit of the positions", "--unit angstrom, bohr, nm or pm (unit=)")


def require_no_word_of_charge(prose: str) -> None:
    """Refuse prose that speaks of a charge other than 0."""
    if word := _CHARGE.search(_NO_CHARGE.sub(" ", prose)) or _TWO_NUMBERS.search(prose):
        raise _refusal(word, "molecule's charge", "--charge, also if it is 0 (charge=)")


def require_no_word_of_spin(prose: str) -> None:
    """Refuse prose that speaks of a spin other than 0. Programs differ on what `spin=` counts."""
    if word := _SPIN.search(_NO_SPIN.sub(" ", prose)) or _TWO_NUMBERS.search(prose):
        options = "--multiplicity, or the unpaired electrons as --spin (multiplicity= or spin=)"
        raise _refusal(word, "molecule's spin beyond doubt", options)


def _refusal(word: re.Match[str], subject: str, options: str) -> InputError:
    return InputError(
        f"the geometry's comment or columns have {word[0].strip()[:40]!r}, and nothing states the "
        f"{subject}; give {options}. In a comment, a key counts if commas part it from other words"
    )
