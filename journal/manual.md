# The manual

## Problem

The manual was one flat folder of 28 pages, written by whoever had just built each part. A review quoted ten sentences
that no outsider could use, such as "It waits for your word" (create a file) and "are all borne for as long as the step had
run" (a timeout). One page served both a chemist and a maintainer, and measurements stood on ten pages. The table
of layers still listed `planning`, a package that had been split into five.

## Decisions

**Three parts, by reader.** The guide says what to do, the reference what exactly happens, and the internals why. The page on
clusters was cut in two along that line, and the rules for silent machines, which stood in two wordings, now stand once.

**Zensical builds the site.** We first used MkDocs 1.6 with the Material theme, which built it in 8 s. That build printed that
the theme reaches its end of life in May 2027. Its successor Zensical read the same configuration, ran mkdocstrings, and
took 6 to 9 s, also with no network. With `--strict` it fails on a missing page and on a missing anchor. It did not run our MkDocs
hook that turned links to `journal/` and `examples/` into paths, so pages now name such files without linking them. Nor does it
notice a page that the navigation lacks, so a test does. Sphinx was not tried.

**A test demands docstrings, but cannot judge them.** It found about 30 exported names and methods with none. About as many
more had a docstring that gave a footnote and never said what the thing is: that of `ccsd_t_energy` was "Unrestricted or
generalised, on the reference". Only reading the generated page showed those.

## What went wrong

- The first API page had no top-level function at all, and the strict build passed. `qshard` exports its names lazily
  through a stub file, and mkdocstrings hides imported names unless it is given `members: true`.
- Python-Markdown restarts every numbered list at 1, so promise 14 appeared as number 3. `sane_lists` keeps the numbers.

## Shortening it for 0.5.0

The guide and the reference had grown to 42,500 words, because each fix of a bug had added its own sentence. Leaving out the promises, the known issues and the figures, they went from 36,000 words to 31,200 (`wc -w`).

| Change | Words, about |
| --- | --- |
| The rules by which ambiguous input is refused moved to the developers' guide. A user meets each of them in an error that names its remedy | 1,300 |
| The pages on clusters, etcd, failures and security lost mechanisms that the developers' guide already had. Rollbacks, which stood in four of these pages' sections, stand in one | 1,800 |
| The command line's page names the type that each command prints as JSON, instead of copying its fields from the generated API page. It also repeats less of the guide | 800 |

Shortening sentences was not an option: the newest pages were already too terse to read, and those on spectra, losses and evolution had to grow.
Remarks on the runs of earlier releases became upgrade notes. The rewriting also found outdated advice, such as a symptom of a stationary start that training no longer has.

## Reading the source as a newcomer

A reader who had not seen the code followed a step from `qshard train` to its commit without trouble. In the dense modules,
the obstacles were words with two meanings. `ranks` were also positions of strings, `state` was also a random generator's,
and `charges` were sets of qubits with a conserved number of ones, in a program whose users give molecular charges. The
stored tag `charges` stays, since tags never change.
