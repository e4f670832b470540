"""Reads what a parameter file's comments state outright, and refuses what they put in doubt.

Prose never changes a value. A comment counts only if it is exactly the inputs' names, or the key
that settles the unit.
"""

import math
import re

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.formats.parameter_mentions import OTHER_ORDER, InputMentions
from qshard.formats.parameter_names import ParameterNames
from qshard.formats.parameter_tables import words_of
from qshard.formats.tables import Grammar, is_title
from qshard.formats.text import located, without_comments
from qshard.paths import FilePath

OF_VALUES = r"(?:(?:param(?:eter)?|angle|value)s?[ _-]?)?"
SCALE = r"scal(?:e|ing)(?:_?factor)?|(?:pre)?factor|multiplier"
RADIANS = re.compile(r"(?i)rad|radians?|as-is")
NO_UNIT_OF_ANGLES = re.compile(
    r"(?i)|none|1|dimensionless|hartrees?|ha|eh|m?ev|a\.?u\.?|atomic.*|[aå]ngstr[oö]ms?|bohr"
    r"|k(?:j|cal).*|cm.*|[mnf]?s|sec.*"
)
"""Beside `RADIANS`, a key `unit` may only have these."""

_DEGREES = {"deg", "degs", "degree", "degrees", "°", "º", "˚"}
_DEGREES |= {"grados", "gradi", "graus", "graden", "grader", "stopniach", "stopnie", "derece"}
_OTHER_UNITS = _DEGREES | {"pi", "π", "turns", "halfturns", "revolutions", "gradians"}
_OTHER_UNITS |= {"mrad", "milliradian", "milliradians", "arcmin", "arcsec"}
_UNIT_KEY = re.compile(r"(?im)^[ \t]*#[ \t]*units? *[=:] *(?:rad|radians?|as-is)[ \t,;]*$")
_NO_UNIT = re.compile(r"(?i)\[ *(?:0|-pi|-π), *(?:2[ *]?)?(?:pi|π) *[\])]|\bof degree \d")
"""A range of radians, or the degree of a graph."""
_CHANGE = re.compile(
    r"(?i)\b(?:(?:scaled|multiplied|divided) by|(?:times|units of) \d\S*|halved|doubled|negated"
    r"|half[ -]angles?|(?:opposite|flipped|inverted|reversed?) (?:signs?|order)|signs? flipped"
    r"|reversed|backwards|last to first|in (?:percent|thousandths|hundredths|millionths)"
    r"|(?:in |winkel\W+)grad(?! norm)|gradma(?:ß|ss)|degr[eé]s|bogenminuten|градус\w*)\b"
    r"|[(\[]grad[)\]]|(?<!\w)(?<!\d )[x\u00d7*] ?1(?:00+|e-?\d+)\b|(?<!\w)度(?!\w)"
)
"""Says that the values are not the inputs as they stand, or names degrees in another language."""
_OTHER_SUBJECT = re.compile(
    r"(?i)(?<![a-z])(?:lr|learning[ _]rate|step[ _]size|schedule|tolerance|energy|energies|loss)"
    r"(?: is| was| are| were| in)?\W+$"
)
_PLAIN_WORDS = re.compile(
    r"(?i)\b(?:param(?:eter)?s?|angles?|values?|names?|index|optimi[sz]ed|optimal|trained|best"
    r"|final|initial|converged|qaoa|vqe|circuit|run|steps?|the|of|for|from|after|at)\b"
)
_IN_RADIANS = re.compile(r"(?i)(?!.*\bnot\b).*\brad(?:ians?)?\b")
_TWO_WORDS = re.compile(r"(?<![\w.])([^\W\d_]{2,})[^\w=:,;]+[^\W\d_]{2,}(?![\w\[]| *[=:])")
_LARGEST_ANGLE = 4 * math.pi
_WORD = re.compile(r"[\w\[\].°˚-]+")
_LETTERS = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[°º˚π]")
_KEY = re.compile(rf"(?i)(?<![\w-]){OF_VALUES}(?:(units?)|{SCALE}) *[=:] *['\"]?([\w.°-]*[\w°])")
_PHRASE = re.compile(
    r'(?!.*(?:\d\.\d|(?<![\w./:-])\d+[\s,;]+-?\d+(?![\w./:-])))"?[^\W\d]+ [^\W\d][^\[{=]*'
)
"""It begins with two words, and has no fraction or list."""
_TITLES = Grammar(lambda line: not _PHRASE.fullmatch(line))
_NUMBER = re.compile(r"(?<![\w.])(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?")
_FRACTION_OF_PI = re.compile(r"[ =-]*(\d{0,9})[ *]*(?:pi|π)(?: */ *([1-9]\d{0,8}))?\s*")


def lower_words(text: str) -> set[str]:
    """Split text into lower-case words, also within `angleInDegrees`."""
    return {word.lower() for word in _LETTERS.findall(text)}


def has_other_unit(text: str) -> bool:
    """Tell whether text has a word for another unit of angles than radians."""
    return not _OTHER_UNITS.isdisjoint(lower_words(_NO_UNIT.sub(" ", text)))


def stated_change(text: str) -> re.Match[str] | None:
    """Find words for a change of the values, but not for one of the learning rate and the like."""
    changes = _CHANGE.finditer(text)
    return next(
        (x for x in changes if not _OTHER_SUBJECT.search(text, x.start() - 40, x.start())), None
    )


def refuse_other_units(text: str, path: FilePath, names: ParameterNames) -> None:
    """Refuse text that has a word for another unit than radians, whatever it says of that unit."""
    if _UNIT_KEY.search(text):
        return
    if (change := stated_change(text)) and names.first_place(change[0]) is None:
        raise _unclear_unit(path, 1 + text.count("\n", 0, change.start()), change[0])
    if not (has_other_unit(text) or _KEY.search(text)):
        return
    takes_degrees = _takes_degrees(names)
    doubtful = _OTHER_UNITS - _DEGREES if takes_degrees else _OTHER_UNITS
    for number, line in enumerate(text.split("\n"), 1):
        stated = _other_units_stated(line.partition("#")[2], takes_degrees)
        for word in *stated, *_WORD.findall(_NO_UNIT.sub(" ", line)):
            is_unit = word in stated or not doubtful.isdisjoint(lower_words(word))
            if is_unit and names.first_place(word) is None and not _spells_its_value(line):
                raise _unclear_unit(path, number, word)


def refuse_prose_above_large_values(
    text: str, path: FilePath, names: ParameterNames, values: Floats
) -> None:
    """Refuse prose in any language, if it may explain values that are too large for radians."""
    if abs(values).max(initial=0) <= _LARGEST_ANGLE or _UNIT_KEY.search(text):
        return
    if _takes_degrees(names):
        return
    for number, line in enumerate(text.split("\n"), 1):
        if not (words := _TWO_WORDS.search(line)) or _IN_RADIANS.match(line):
            continue
        has_other_words = any(map(str.isalpha, _PLAIN_WORDS.sub("", line)))
        if has_other_words and names.first_place(words[1]) is None:
            raise _unclear_unit(path, number, line[words.start() :].strip())


def _takes_degrees(names: ParameterNames) -> bool:
    return all("deg" in name.lower() for name in names.declared or [""])


def _unclear_unit(path: FilePath, line: int, words: str) -> InputError:
    return located(
        path,
        line,
        f"{words[:40]!r} may state the values' unit, scale or order, but they are never converted, "
        "and gates take radians. Convert them if need be, and add the line '# unit=radians', or "
        "'# unit=as-is' if the circuit converts them itself",
    )


def _other_units_stated(comment: str, takes_degrees: bool) -> list[str]:
    """List the values of a comment's keys `unit` and `scale`, but for those that are allowed."""

    def is_allowed(unit: str) -> bool:
        is_taken = RADIANS.fullmatch(unit) or (takes_degrees and unit.lower() in _DEGREES)
        return bool(is_taken or NO_UNIT_OF_ANGLES.fullmatch(unit))

    return [
        value
        for is_unit, value in _KEY.findall(comment)
        if not (is_allowed(value) if is_unit else re.fullmatch(r"1(?:\.0*)?", value))
    ]


def _spells_its_value(line: str) -> bool:
    """Tell whether the line is like `1.5708  # pi/2`, whose comment is the same number."""
    value, _, comment = line.partition("#")
    numbers, fraction = _NUMBER.findall(value), _FRACTION_OF_PI.fullmatch(comment)
    if len(numbers) != 1 or not fraction:
        return False
    spelled = int(fraction[1] or 1) * math.pi / int(fraction[2] or 1)
    return math.isclose(float(numbers[0]), spelled, rel_tol=0.01)


def with_titles_commented(text: str, names: ParameterNames) -> str:
    """Make comments of the first lines, as long as they are phrases that can be no header."""
    lines = text.split("\n")
    for place, line in enumerate(lines):
        if not (words := words_of(line := line.partition("#")[0].strip(",; \t"))):
            continue
        has_input = any(names.first_place(word.rstrip(":")) is not None for word in words)
        if has_input or len(words) == len(names) or not is_title(line, _TITLES):
            break
        lines[place] = f"# {lines[place]}"
    return "\n".join(lines)


def with_names_uncommented(text: str, path: FilePath, names: ParameterNames) -> str:
    """Drop all comments but names beside the values, or above them as `numpy.savetxt` writes."""
    lines = text.split("\n")
    parts = [(value.strip(), comment) for value, _, comment in (x.partition("#") for x in lines)]
    filled = [place for place, (value, _) in enumerate(parts) if value]
    if "#" not in text or not filled:
        return without_comments(text, path)
    for place in filled[:2]:
        words = words_of(re.sub("[=:{(]", " ", parts[place][0]))
        if len(words) > 1 and any(names.first_place(word) is not None for word in words):
            return without_comments(text, path)  # It has names of its own.
    beside = [parts[place][1].strip() for place in filled]
    above = [words_of(comment.strip("#,; \t")) for _, comment in parts[: filled[0]]]
    stated = [words for words in (beside, *above) if names.are_all(words)]
    if not stated:
        _refuse_other_order(parts, path, names)
    elif any([*map(names.place, words)] != [*map(names.place, stated[0])] for words in stated):
        raise located(path, above.index(stated[-1]) + 1, "the comments give the inputs two orders")
    elif stated[0] is beside:
        for place, name in zip(filled, beside, strict=True):
            lines[place] = f"{name} {parts[place][0]}" if names.contradict(beside) else lines[place]
    elif names.contradict(stated[0]):
        lines[above.index(stated[0])] = " ".join(stated[0])
    return without_comments("\n".join(lines), path)


def _refuse_other_order(
    parts: list[tuple[str, str]], path: FilePath, names: ParameterNames
) -> None:
    """Refuse comments that mention the inputs where the values, taken by position, are others'."""
    mentions = InputMentions(names)
    counts = [len(_NUMBER.findall(value)) for value, _ in parts]
    if sum(counts) != len(names):  # An index stands beside each value.
        counts = [min(count, 1) for count in counts]
    position = 0
    for number, ((_, comment), count) in enumerate(zip(parts, counts, strict=True), 1):
        words = words_of(comment.strip("#,; \t"))
        is_label = (count > 0 or position > 0) and position < len(names)
        if not (
            mentions.fit_label(words, position, count) if is_label else mentions.fit_title(words)
        ):
            raise located(path, number, f"the comments {OTHER_ORDER}")
        position += count
