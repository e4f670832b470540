"""Which bits a pass works on together, so that the others can cut a shard into slices."""

from qshard.arithmetic.operator_passes import ROW_BITS, ElectronPass, FramePass
from qshard.state.layout import Layout, Pass, bits_of, mask_of, members_of

_FRAME_TILE_BITS = 12


def touched_bits(each: Pass, layout: Layout, shard_bits: int) -> int:
    """The bits in which the indices differ that the pass's kernel works on together."""
    bits = bits_of(each.tile | each.partner, layout)
    others = members_of(((1 << shard_bits) - 1) & ~bits)
    if isinstance(each, FramePass):
        bits |= mask_of(others[: max(ROW_BITS, _FRAME_TILE_BITS - bits.bit_count())])
    elif isinstance(each, ElectronPass) and each.is_packed:
        bits |= mask_of(others[: ROW_BITS - len(each.lowest)])
    return bits
