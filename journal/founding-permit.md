# Who may begin an empty ledger

**The problem.** Three new spot machines boot from an image that has the cluster file. Their disks are empty, and no note or witness is left. They founded a ledger, called it healthy, and answered "there is no run".
The same `train` then began at step 0. A first start has exactly the same bytes on those machines, so the difference must come from outside them.

| Option | Why not |
| --- | --- |
| Notes that a ledger exists, on nodes (0.4.1) or also on clients | They fail where they are absent, which is the very case |
| A command that every new cluster needs | Sound, but it breaks `cluster init` followed by `qshard node`, which the manual shows and scripts rely on |
| A deadline in the file, before which members may found | Every copy carries it, so machines that are replaced before it still found. Safety would rest on clocks |
| Rewriting the cluster file once the ledger exists | Copies made earlier stay as they were, and images and configuration tools make theirs earlier |
| A permit for every cluster file | A file written by hand has none, and the manual shows how to write one |

None of these was built. They were ruled out by reading the ways in which the manual starts a cluster.

**The choice.** `cluster init` writes `needs_permit = true` into the file, and one empty permit beside it. A copy of the file has the demand and lacks the permit. A coordinator's node reads it directly.
A client shows it in its `PositionReport`, and the coordinator puts it into its member's folder, so a file that was written on a laptop needs no step either. Whoever has one removes it at the first sign that the ledger serves.
A permit in a folder that takes no writes could never be used up, and does not count. `cluster found` is a client that shows a permit without having the file.

The permit is used up by the first answer, and not by the first run. Otherwise a laptop that only asked for the status would keep it for good. The price is one `cluster found` if the folders are changed before any run.

**The notes stay**, since files of earlier releases and hand-written ones do not ask for a permit. They outrank a permit.
At first a note of the present, emptied folder stopped every cluster. That broke 0.4.1's documented way to start afresh, by removing the folders, for files that had not asked for the change. It then counted only with `needs_permit`, which left every cluster of 0.4.1 open to emptied disks. So it counts again: a start afresh costs one more step, and a lost ledger is never silent.
Asking every file for a permit would also cover new machines, but no file that is written by hand would then start by itself.

**What is left.** A permit that is copied into an image, or that nobody used because `cluster found` was given elsewhere, allows one more founding where no note objects.
Until 0.5.1 a file without the line was guarded only by notes and witnesses. It now [asks for a permit too](bugs/known-K204-empty-disks-found-a-ledger.md).
