"""Simulate and train quantum circuits on a statevector sharded over many processes.

`__init__.pyi` lists the public names. Each is imported at its first use, so that ranks and
quick commands load no more than they need.
"""

import lazy_loader

import qshard.fork_guard
import qshard.import_time  # noqa: F401

__version__ = "0.5.1.dev1"
__getattr__, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)
