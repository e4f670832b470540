# Whose amplitudes are they?

A restored copy of a ledger has its original's runs, with their identities. If both use one shard folder, the copy's tidying removes files that the original's manifests name.

| Design | What went wrong |
| --- | --- |
| Attempts carry a hash of the cluster file, and a cluster holds a lock while it runs | A copy removed the files of an original that was down |
| 0.3.0: a file beside that mark says where the ledger is, until an operator removes it | It guessed identity from paths. A copy with the same cluster file [removed files](bugs/operator-restored-etcd-copy-removes-originals-shards.md), another spelling of `data_folder` [kept them](bugs/ledger-data-folder-in-mark-keeps-shards.md), and unmarked attempts went if the original had left no file. The lock needed a thread on every node, and had two bugs of its own |
| Name files by their content (not built) | A copy computes the same names |
| A token that a copy does not share | It leaves files, which `delete` names |

No tool restores an inode's change time, so that is what tells a copy. The cluster's own etcd passes a random token from generation to generation, and draws another when it goes on from copied files.
We first meant to store a random token for a folder and a site's etcd too. But a copy has the stored token as well, so the stamp decides in any case. Hashing it needs no write before a leader starts, and no stored field.

We first let the empty token stand for "original since 0.3.0". But a copy that 0.3.0 has already started has a fresh stamp and looks original, so both would have had that token. It is now always random, and a flag says whether the old mark is adopted.

The price is always files that stay. A hard-linked backup, a change of modes, a move and a restore in place all change the token, and then each run leaves the states that it had saved. So do attempts from before 0.3.0, and etcd's marks of 0.3.0 once `data_folder` or all addresses have changed.
A block-level clone keeps the stamp. Only a new token at every start would stop it, and `delete` would then leave files after every restart.
