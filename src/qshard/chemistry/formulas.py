"""Chemical formulas: the atoms that one counts, and those of common molecules and ions by name."""

import re
from collections import Counter

_TABLE = """
water H2O, hydroxide OH, hydroxyl OH, hydronium H3O, oxonium H3O, hydrogen peroxide H2O2,
hydroperoxyl HO2, superoxide O2, peroxide O2, dioxygen O2, ozone O3, dinitrogen N2, dihydrogen H2,
hydride H, oxide O, fluoride F, chloride Cl, bromide Br, iodide I, sulfide S, nitride N, carbide C,
monoxide O, dioxide O2, trioxide O3, carbon monoxide CO, carbon dioxide CO2, nitric oxide NO,
nitrous oxide N2O, nitrogen dioxide NO2, sulfur dioxide SO2, hydrogen sulfide H2S,
hydrogen fluoride HF, hydrogen chloride HCl, hydrogen cyanide HCN, cyanide CN, azide N3,
cyanate OCN, thiocyanate SCN, ammonia NH3, ammonium NH4, amide NH2, hydrazine N2H4, diazene N2H2,
nitrate NO3, nitrite NO2, nitrosonium NO, nitronium NO2, nitric acid HNO3, sulfate SO4, sulfite SO3,
sulfuric acid H2SO4, phosphate PO4, phosphine PH3, carbonate CO3, bicarbonate HCO3,
perchlorate ClO4, permanganate MnO4, borane BH3, diborane B2H6, borohydride BH4, silane SiH4,
methane CH4, methyl CH3, methylene CH2, ethane C2H6, ethyl C2H5, ethylene C2H4, ethene C2H4,
vinyl C2H3, acetylene C2H2, ethyne C2H2, propane C3H8, propene C3H6, allyl C3H5, butane C4H10,
butadiene C4H6, cyclobutadiene C4H4, cyclopentadienyl C5H5, hexatriene C6H8, cyclohexane C6H12,
benzene C6H6, phenyl C6H5, benzyne C6H4, benzyl C7H7, tropylium C7H7, toluene C7H8,
naphthalene C10H8, anthracene C14H10, pyrene C16H10, methanol CH4O, methoxide CH3O, methoxy CH3O,
ethanol C2H6O, ethoxide C2H5O, phenol C6H6O, phenolate C6H5O, phenoxide C6H5O, formaldehyde CH2O,
formyl HCO, acetaldehyde C2H4O, acetone C3H6O, formic acid CH2O2, formate CHO2, acetic acid C2H4O2,
acetate C2H3O2, oxalate C2O4, benzoate C7H5O2, formamide CH3NO, urea CH4N2O, methylamine CH5N,
methylammonium CH6N, guanidinium CH6N3, acetonitrile C2H3N, aniline C6H7N, pyridine C5H5N,
pyridinium C5H6N, pyrazine C4H4N2, pyrrole C4H5N, imidazole C3H4N2, imidazolium C3H5N2, furan C4H4O,
thiophene C4H4S, glycine C2H5NO2, alanine C3H7NO2, ferrocene FeC10H10, ferrocenium FeC10H10
"""
NAMED_FORMULAS = dict(entry.strip().rsplit(" ", 1) for entry in _TABLE.split(","))
_GROUP = re.compile(r"\(([^()]*)\)(\d{0,2})")
_CHARGE = re.compile(r"[\]^]\d*[+-]|[+-]\d*$")


def atoms_in(formula: str) -> Counter[str]:
    """Count the atoms of each symbol, in lower case, of a formula such as `[Fe(CN)6]3-`."""
    text = _GROUP.sub(lambda group: group[1] * int(group[2] or 1), _CHARGE.sub("", formula))
    atoms = Counter[str]()
    for symbol, count in re.findall(r"([A-Z][a-z]?)(\d{0,3})", text):
        atoms[symbol.lower()] += int(count or 1)
    return atoms
