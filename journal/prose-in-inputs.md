# Prose in parameter files and formulas

## The problem

Patterns tried to tell what a comment meant. Three rounds of mending those for units [each traded one error for another](bugs/chem-params-in-degrees-taken-as-radians.md):
`# optimal point in degrees` was read as radians, and `# parameters in radians; torsion angle in degrees` was refused.
Loosely spelled names reordered values, and the widths of a formula's lines decided between a sum and a product.

## Options

| Option | Outcome |
| --- | --- |
| Better patterns | Tried three times. Each new wording was a new bug |
| Never read comments | A file under `# degrees` gives a wrong energy in silence, and so does the header of `numpy.savetxt` in another order |
| Convert the values | A circuit may multiply its inputs by π/180 itself |
| Obey only exact statements, and refuse doubt | Chosen. A false alarm costs one line in the file |

## The rules

- **Units.** A word for another unit is refused whatever the sentence says. Of the 18 titles that the old tests held to be harmless, 15 are now refused, `# benzene_pi` among them.
  What settles it is a line in the file, and not an option, since it then travels with the file to every command and to `read_params`.
  A few forms cannot be a unit and are let through: an input's name, a range such as `[0, 2pi]`, `of degree 3`, and a fraction of π that equals the number beside it.
- **Names.** Only the exact names move a value. Looser matching remains only to find doubt, and is wider than before: mentions in a long sentence used to be skipped.
  We first dropped the list of remarks such as `fixed` too. That refused `# gamma fixed` and `# Gamma point` for every circuit of two inputs, so the list stays. It can only lift a refusal.
- **Line breaks.** Refusing every unsigned line would refuse a plain list of Pauli strings. So a file without signs is a list, unless a string has over four factors and could go on in the next line.
  Six of the old tests' formulas are now refused. No width of a line counts.

Comments in the other inputs are still skipped unread. OpenQASM defines its angles as radians, an operator's results come in the unit of its coefficients, and determinants have no unit.
