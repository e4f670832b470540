# A returning folder was removed before its runs were safe

State: fixed

**Found by** a model that had not written the code, by reading it. No release had this bug.

**How it showed.** A member returns after an import went without it, [mends the ledger](ledger-sound-copy-returns-unread.md), and removes its old folder. Three cases went wrong.

| Case | Cause | Fix |
| --- | --- | --- |
| etcd refused the folder's log. The folder was removed with the only copy of three confirmed steps | Its older database was read alone, and nothing compared that with the log's end | The check of every other import applies, and the folder is kept as `superseded` |
| The member was paused or lagged. The folder went, though its node's disk lacked what it had mended | The other two members had confirmed the writes | The member must first answer a linearizable read |
| After `cluster import` of a `superseded` folder of the present generation, other members' files were removed instead of superseded | The record listed them as unread members of its own generation | A record takes no entry about its own generation |

**Test.** The last three in `tests/storage/etcd/test_returning_copies.py`.
