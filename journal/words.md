# One word for each meaning

## Problem

In the source of 0.4.1, "position" had three meanings and "seal" four. One record, `RunEntry`, had a `position` and a `saved_position` that had nothing to do with each other.
Of the docstrings in the files that this release changed, 407 of 5,340 opened with a word such as "For", "Of" or "With", and so never said what the thing does.

## The words

| Was | Meaning | Is | Still has the old word |
| --- | --- | --- | --- |
| Position | All ranks' state inside a step | Checkpoint | The manual and messages, `position-*` folders, the key `saved_position`, fault points, and the orders `SavePosition` and `RestorePosition` |
| Position | How far the ledger has got | High-water mark | `ledger.position`, the log `cluster/position`, keys, and the call `PositionReport` |
| Position | A job's progress since its last step | Milestone | The key `position` |
| Seal | A hash of values in memory | Checksum | |
| Seal | An entry's envelope | Wrap | |
| Seal | A record on a link | Encrypt | |
| Seal | Renaming a member's folder | Seal | It keeps the word, since operators see `etcd/sealed.*` |

"Position" also keeps its everyday sense, for an atom or a place in a list.

## Options

| Option | Verdict |
| --- | --- |
| Rename stored keys and messages too | A new format for no gain, and users' scripts would break |
| Keep "position" for checkpoints, as users say | The source would agree with the manual. But the word has three everyday uses beside, and "checkpoint" is the field's own |
| Keep "seal" for memory, where it was commonest | Far fewer edits. But the folders' names cannot change, so two meanings would have stayed |
| New words in the source, and the old ones wherever they are stored, sent or shown | Chosen |

## Keeping the formats

A script renamed tokens and prose, file by file, and left every other string alone. Before and after, we listed the tag and the encoded field names of all 447 distinct records.
That found three fields in two records that had no explicit name, and would have changed unseen: one in a checkpoint file's header, and two in the message that says which files to keep. The type checker passed on both.
