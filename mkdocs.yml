# The manual as a site, built by `./run docs` with Zensical.
site_name: qshard
use_directory_urls: false  # So that site/index.html can be opened as a file.

theme:
  font: false
  features: [navigation.sections, content.code.copy]

markdown_extensions:
  - sane_lists  # The promises keep their numbers from one section to the next.
  - pymdownx.highlight
  - pymdownx.superfences
  - toc: {permalink: true, toc_depth: 3}

plugins:
  - mkdocstrings:
      handlers:
        python:
          paths: [src]
          options:
            heading_level: 2
            show_root_heading: true
            inherited_members: true
            show_source: false
            show_if_no_docstring: true
            show_signature_annotations: true
            separate_signature: true
            filters: ["!^_", "^__init__$"]
            merge_init_into_class: true

nav:
  - index.md
  - Guide:
      - guide/tutorial.md
      - guide/chemistry.md
      - guide/states.md
      - guide/orbitals.md
      - guide/multireference.md
      - guide/accuracy.md
      - guide/adapt.md
      - guide/excited-states.md
      - guide/exact.md
      - guide/losses.md
      - guide/evolution.md
      - guide/spectra.md
      - guide/materials.md
      - guide/python.md
      - guide/adapters.md
      - guide/large-runs.md
      - guide/symmetry.md
      - guide/cluster.md
      - guide/maintenance.md
      - guide/slurm.md
      - guide/spot.md
      - guide/troubleshooting.md
  - Reference:
      - reference/glossary.md
      - reference/cli.md
      - reference/api.md
      - reference/inputs.md
      - reference/gates.md
      - reference/conventions.md
      - reference/optimizers.md
      - reference/promises.md
      - reference/known-issues.md
      - reference/failures.md
      - reference/etcd.md
      - reference/security.md
      - reference/performance.md
  - Developers' guide:
      - internals/index.md
      - internals/architecture.md
      - internals/glossary.md
      - internals/inputs.md
      - internals/targets.md
      - internals/orbitals.md
      - internals/adapters.md
      - internals/lowering.md
      - internals/starts.md
      - internals/storage-choice.md
      - internals/symmetry.md
      - internals/gate-kernels.md
      - internals/hamiltonian.md
      - internals/optimizers.md
      - internals/adapt.md
      - internals/losses.md
      - internals/remapping.md
      - internals/sector-sweeps.md
      - internals/schedule.md
      - internals/lending.md
      - internals/kept-states.md
      - internals/rounding.md
      - internals/exchange.md
      - internals/protocol.md
      - internals/jobs.md
      - internals/handover.md
      - internals/checkpoints.md
      - internals/store.md
      - internals/ledger.md
      - internals/formats.md
      - internals/fault-testing.md
