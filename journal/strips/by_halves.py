"""The first AVX2 form of `partners`. With it, all processors ran the loop that AVX-512 runs."""

from llvmlite import ir

from qshard.kernels.vector import LANES, WORDS, call_llvm

_I32 = ir.IntType(32)
_INDICES, _SINGLES = ir.VectorType(_I32, LANES), ir.VectorType(ir.FloatType(), LANES)
_HALF = LANES // 2


def _words(number: int):
    return WORDS([number] * LANES)


def _halves(builder, value, kind):
    lanes = (ir.VectorType(_I32, _HALF)([*range(first, first + _HALF)]) for first in (0, _HALF))
    return [builder.bitcast(builder.shuffle_vector(value, value, own), kind) for own in lanes]


def _permuted_by_halves(builder, value, sources):
    """AVX2 permutes only the 8 floats of a half, so both halves are permuted and one is chosen."""
    lower = builder.shl(builder.and_(sources, _words(_HALF - 1)), _words(1))
    floats = builder.or_(builder.or_(lower, builder.shl(lower, _words(32))), _words(1 << 32))
    choices = []
    for half in _halves(builder, value, _SINGLES):
        parts = [
            call_llvm(builder, "llvm.x86.avx2.permps", _SINGLES, half, indices)
            for indices in _halves(builder, floats, _INDICES)
        ]
        doubles = [builder.bitcast(part, ir.VectorType(ir.DoubleType(), _HALF)) for part in parts]
        choices.append(builder.shuffle_vector(*doubles, _INDICES([*range(LANES)])))
    is_upper = builder.icmp_signed("<", builder.shl(sources, _words(61)), _words(0))
    return builder.select(is_upper, choices[1], choices[0])
