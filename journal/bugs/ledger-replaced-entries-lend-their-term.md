# Replaced entries lent their term to those that replaced them

State: fixed

**Found by** a model, which read the code, and another that then reproduced it.

**How it showed.** A log in which entries of term 3 had given way to ones of term 2 still claimed term 3. If its database was read alone, that position would cover a sound folder with more of term 2. Only the wrong term was reproduced, on a written log.

**Cause.** Both the position and `term_at` took the highest term ever seen.

**Fix.** An entry or snapshot that replaces others also replaces their terms.

**Test.** `tests/storage/etcd/test_wal.py`.
