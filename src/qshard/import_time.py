"""The moment at which this process began to import the modules of qshard."""

import time

IMPORTED_AT = time.time()
