"""Everything that must survive: the ledger, its manifests and history, and shard files.

Calls block, and each object is for one thread at a time. For the formats, see
docs/internals/formats.md.
"""
