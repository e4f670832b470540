"""Instructions on raw memory. An *address* counts 8-byte words, so it is a pointer over 8.

One exchange spans several vectors, private buffers and shared memory, and a table of addresses
can name places in all of them.
"""

import mmap
import platform
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.vector import (
    DOUBLES,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    prefetch_address,
    transposed_rows,
    vector,
)

_I8, _I32, _I64 = ir.IntType(8), ir.IntType(32), ir.IntType(64)
_FUTEX = {"x86_64": 202, "aarch64": 98, "ppc64le": 221}[platform.machine()]
_FUTEX_WAIT, _FUTEX_WAKE = 0, 1
_int = types.int64
_strides = types.UniTuple(_int, 3)


def pointer_to(builder: Any, address: Any, kind: Any) -> Any:
    return builder.inttoptr(builder.shl(address, _I64(3)), kind.as_pointer())


def _lane_pointers(builder: Any, address: Any, strides: Any) -> list[Any]:
    addresses = [address]
    for stride in cgutils.unpack_tuple(builder, strides):
        addresses += [builder.add(each, stride) for each in addresses]
    return [pointer_to(builder, each, ir.DoubleType()) for each in addresses]


def _store(builder: Any, value: Any, pointer: Any) -> None:
    builder.store(value, builder.bitcast(pointer, DOUBLES.as_pointer()), align=8)


def _store_non_temporal(builder: Any, value: Any, pointer: Any) -> None:
    store = builder.store(value, builder.bitcast(pointer, DOUBLES.as_pointer()), align=64)
    store.set_metadata("nontemporal", builder.module.add_metadata([_I32(1)]))


@instruction(_int, _int)
def read_word(builder: Any, address: Any) -> Any:
    return builder.load(pointer_to(builder, address, _I64))


@instruction(types.void, _int, _int)
def write_word(builder: Any, address: Any, value: Any) -> None:
    builder.store(value, pointer_to(builder, address, _I64))


@instruction(_int, _int, _int)
def read_byte(builder: Any, address: Any, byte: Any) -> Any:
    return builder.zext(builder.load(builder.gep(pointer_to(builder, address, _I8), [byte])), _I64)


@instruction(types.void, _int, _int, _int)
def write_byte(builder: Any, address: Any, byte: Any, value: Any) -> None:
    builder.store(builder.trunc(value, _I8), builder.gep(pointer_to(builder, address, _I8), [byte]))


@instruction(vector, _int)
def read_vector(builder: Any, address: Any) -> Any:
    return builder.load(pointer_to(builder, address, DOUBLES), align=8)


@instruction(types.void, _int, vector)
def write_vector(builder: Any, address: Any, value: Any) -> None:
    _store(builder, value, pointer_to(builder, address, DOUBLES))


@instruction(types.void, _int, vector)
def write_non_temporal(builder: Any, address: Any, value: Any) -> None:
    """Write a whole, aligned cache line without fetching it. Atomic operations wait for it."""
    _store_non_temporal(builder, value, pointer_to(builder, address, DOUBLES))


@instruction(vector, _int, _strides)
def gather(builder: Any, address: Any, strides: Any) -> Any:
    """Bit k of the lane number adds stride k to the address."""
    value = DOUBLES(None)
    for lane, pointer in enumerate(_lane_pointers(builder, address, strides)):
        value = builder.insert_element(value, builder.load(pointer), _I32(lane))
    return value


@instruction(types.void, vector, _int, _strides)
def scatter(builder: Any, value: Any, address: Any, strides: Any) -> None:
    for lane, pointer in enumerate(_lane_pointers(builder, address, strides)):
        builder.store(builder.extract_element(value, _I32(lane)), pointer)


@instruction(types.void, _int)
def prefetch_line(builder: Any, address: Any) -> None:
    prefetch_address(builder, pointer_to(builder, address, _I8), 2)


@instruction(_int, vector, _int)
def lanes_with(builder: Any, value: Any, bits: Any) -> Any:
    """The mask of the lanes that have any of these bits set."""
    kept = builder.and_(builder.bitcast(value, WORDS), broadcast(builder, bits))
    flags = builder.icmp_unsigned("!=", kept, WORDS(None))
    return builder.zext(builder.bitcast(flags, _I8), _I64)


@instruction(vector, _int)
def splat_word(builder: Any, word: Any) -> Any:
    return builder.bitcast(broadcast(builder, word), DOUBLES)


@instruction(vector, vector, vector)
def add_words(builder: Any, a: Any, b: Any) -> Any:
    total = builder.add(builder.bitcast(a, WORDS), builder.bitcast(b, WORDS))
    return builder.bitcast(total, DOUBLES)


@instruction(vector, vector)
def multiply_halves(builder: Any, value: Any) -> Any:
    """In each lane, the low 32 bits times the high 32 bits."""
    words = builder.bitcast(value, WORDS)
    low = builder.and_(words, WORDS([0xFFFFFFFF] * LANES))
    return builder.bitcast(builder.mul(low, builder.lshr(words, WORDS([32] * LANES))), DOUBLES)


def _mix(builder: Any, state: Any, word: Any) -> Any:
    product = builder.mul(builder.xor(state, word), _I64(0x2545F4914F6CDD1D))
    return builder.xor(product, builder.lshr(product, _I64(29)))


@instruction(_int, _int, _int)
def mix(builder: Any, state: Any, word: Any) -> Any:
    """One step of a hash. It is one-to-one in each argument."""
    return _mix(builder, state, word)


@instruction(_int, vector)
def mix_lanes(builder: Any, value: Any) -> Any:
    state, words = _I64(1), builder.bitcast(value, WORDS)
    for lane in range(LANES):
        state = _mix(builder, state, builder.extract_element(words, _I32(lane)))
    return state


@instruction(types.void, _int, _strides, _int, _strides, types.boolean)
def transpose(
    builder: Any, source: Any, loads: Any, target: Any, stores: Any, non_temporal: Any
) -> None:
    """Read 8 vectors, and write their transposition, past the cache if `non_temporal`."""
    rows = [
        builder.load(builder.bitcast(pointer, DOUBLES.as_pointer()), align=8)
        for pointer in _lane_pointers(builder, source, loads)
    ]
    rows = transposed_rows(builder, rows)
    pointers = _lane_pointers(builder, target, stores)
    with builder.if_else(non_temporal) as branches:
        for branch, store in zip(branches, (_store_non_temporal, _store), strict=True):
            with branch:
                for row, pointer in zip(rows, pointers, strict=True):
                    store(builder, row, pointer)


@instruction(_int, _int)
def atomic_load(builder: Any, address: Any) -> Any:
    """Read a word that another process writes, and with it all that was written before."""
    return builder.load_atomic(pointer_to(builder, address, _I64), "seq_cst", 8)


@instruction(_int, _int, _int)
def atomic_swap(builder: Any, address: Any, value: Any) -> Any:
    """Write a word for `atomic_load`, and return the one that was there."""
    return builder.atomic_rmw("xchg", pointer_to(builder, address, _I64), value, "seq_cst")


@instruction(_int, _int, _int)
def atomic_add(builder: Any, address: Any, amount: Any) -> Any:
    """Add to a word, and return its old value."""
    return builder.atomic_rmw("add", pointer_to(builder, address, _I64), amount, "seq_cst")


@instruction(types.boolean, _int, _int, _int)
def compare_and_swap(builder: Any, address: Any, expected: Any, value: Any) -> Any:
    """Write a word only if it is as expected. Returns whether it was."""
    outcome = builder.cmpxchg(pointer_to(builder, address, _I64), expected, value, "seq_cst")
    return builder.extract_value(outcome, 1)


@instruction(types.void, _int, _int)
def unmap(builder: Any, address: Any, words: Any) -> None:
    """Take whole pages of *shared* memory out of the resident set. They keep their content."""
    start, length = pointer_to(builder, address, _I8), builder.shl(words, _I64(3))
    call_llvm(builder, "madvise", _I32, start, length, _I32(mmap.MADV_DONTNEED))


@instruction(types.void, _int, _int, _int)
def call_pointer(builder: Any, function: Any, first: Any, second: Any) -> None:
    """Call a C function that takes two integers and returns nothing."""
    kind = ir.FunctionType(ir.VoidType(), [_I64, _I64])
    builder.call(builder.inttoptr(function, kind.as_pointer()), [first, second])


def _futex(builder: Any, address: Any, operation: int, timeout: Any) -> None:
    kind = ir.FunctionType(_I64, [_I64], var_arg=True)
    syscall = cgutils.get_or_insert_function(builder.module, kind, "syscall")
    word = pointer_to(builder, address, _I64)
    builder.call(syscall, [_I64(_FUTEX), word, _I64(operation), _I64(1), timeout])


@instruction(types.void, _int, _int)
def futex_wait(builder: Any, address: Any, nanoseconds: Any) -> None:
    """Sleep until `futex_wake`, if the word is 1, for less than a second."""
    timeout = cgutils.pack_array(builder, [_I64(0), nanoseconds])
    _futex(builder, address, _FUTEX_WAIT, cgutils.alloca_once_value(builder, timeout))


@instruction(types.void, _int)
def futex_wake(builder: Any, address: Any) -> None:
    _futex(builder, address, _FUTEX_WAKE, _I64(0))
