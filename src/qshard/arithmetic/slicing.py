"""Which bits a pass works on together, so that the others can cut a shard into slices."""

from qshard.state.layout import Layout, Pass, bits_of, mask_of, members_of


def touched_bits(each: Pass, layout: Layout, shard_bits: int) -> int:
    """The bits in which the indices differ that the pass's kernel works on together."""
    bits = bits_of(each.tile | each.partner, layout)
    others = members_of(((1 << shard_bits) - 1) & ~bits)
    return bits | mask_of(others[: each.extra_bits(bits.bit_count())])
