"""Runs loops, branches and subroutines while the file is read, so that only gates remain."""

import math
from collections.abc import Callable, Iterable, Sequence

from qshard.errors import InputError
from qshard.formats.qasm.declarations import DeclarationReader
from qshard.formats.qasm.expressions import MAX_SIZE, ExpressionReader
from qshard.formats.qasm.inlining import Inliner
from qshard.formats.qasm.registers import Registers, members
from qshard.formats.qasm.values import (
    ClassicalType,
    QubitName,
    Subroutine,
    Symbol,
    Unknown,
    Value,
    Variable,
)
from qshard.model.expression import Expression

MAX_LOOP_DEPTH = 16
MAX_BLOCK_DEPTH = 64

_TOKENS_PER_GATE = 16
"""Reading this many tokens again counts as one gate towards the limit on gates."""
_NO_RESULT = Unknown("returns no value")


class Jump(Exception):
    """Raised by `break`, `continue`, `return` or `end`, and caught where reading goes on."""

    def __init__(self, keyword: str, value: Value = _NO_RESULT) -> None:
        self.keyword, self.value = keyword, value


class ControlFlowReader:
    """Reads a body again for each time that it runs. Each method starts after its keyword."""

    def __init__(
        self,
        expressions: ExpressionReader,
        registers: Registers,
        declarations: DeclarationReader,
        inliner: Inliner,
        read_statement: Callable[[], None],
    ) -> None:
        self._expressions, self._registers = expressions, registers
        self._declarations, self._inliner = declarations, inliner
        self._tokens, self._scopes = expressions.tokens, expressions.scopes
        self._read_statement = read_statement
        self._loop_lengths: list[int] = []
        self._result_types: list[ClassicalType] = []
        self._depth = 0

    def block(self, names: dict[str, Symbol] | None = None) -> None:
        """Statements in braces, or one statement, in a new scope that starts with `names`."""
        tokens, stack = self._tokens, self._scopes.stack
        if self._depth >= MAX_BLOCK_DEPTH:
            raise InputError(f"blocks and subroutines are nested more than {MAX_BLOCK_DEPTH} deep")
        self._depth += 1
        stack.append(names or {})
        try:
            if not tokens.accept("{"):
                self._read_statement()
                return
            while not tokens.accept("}"):
                self._read_statement()
        finally:
            stack.pop()
            self._depth -= 1

    def branch(self) -> None:
        """`if`, with any `else if` and `else`."""
        tokens = self._tokens
        while not self._condition():
            tokens.skip_statement()
            if not tokens.accept("else"):
                return
            if not tokens.accept("if"):
                self.block()
                return
        self.block()
        if tokens.accept("else"):
            tokens.skip_statement()

    def switch(self) -> None:
        tokens, value = self._tokens, self._expressions.integer()
        case = default = None
        tokens.expect("{")
        while not tokens.accept("}"):
            if tokens.accept("default"):
                default = default or tokens.place
            else:
                tokens.expect("case")
                labels = [self._expressions.integer()]
                while tokens.accept(",") and tokens.peek() != "{":
                    labels.append(self._expressions.integer())
                case = case or (tokens.place if value in labels else None)
            tokens.skip_statement()
        if chosen := case or default:
            end, tokens.place = tokens.place, chosen
            self.block()
            tokens.place = end

    def for_loop(self) -> None:
        tokens = self._tokens
        kind = (
            ClassicalType("int") if tokens.peek(1) == "in" else self._declarations.classical_type()
        )
        name = tokens.name()
        tokens.expect("in")
        values = self._loop_values(kind)
        self._loop(
            ({name: Variable(kind, _converted(kind, value))} for value in values), len(values)
        )

    def while_loop(self) -> None:
        tokens, start = self._tokens, self._tokens.place
        tokens.skip_brackets("(")
        cost = 1 + (tokens.place - start) // _TOKENS_PER_GATE

        def iterations() -> Iterable[dict[str, Symbol]]:
            for _ in range(MAX_SIZE):
                tokens.place = start
                if not self._condition():
                    return
                self._inliner.spend(cost - 1)
                yield {}
            raise InputError(f"a while loop runs over {MAX_SIZE:,} times")

        self._loop(iterations(), 1)

    def jump(self, keyword: str) -> None:
        value: Value = _NO_RESULT
        if keyword == "return" and self._result_types and self._tokens.peek() != ";":
            value = self._declarations.value_of(self._result_types[-1])
        self._tokens.expect(";")
        raise Jump(keyword, value)

    def define_subroutine(self) -> None:
        tokens, name = self._tokens, self._tokens.name()
        start = tokens.place
        tokens.skip_until(("{",))
        tokens.skip_statement()
        self._scopes.declare(name, Subroutine(tokens.source, start, tokens.place))

    def call(self, subroutine: Subroutine) -> Value:
        """Starts after the subroutine's name. Reads its signature and the arguments in step."""
        tokens, scopes = self._tokens, self._scopes
        if scopes.in_gate:
            raise InputError("a gate definition cannot call a subroutine")
        self._inliner.spend(1 + (subroutine.end - subroutine.start) // _TOKENS_PER_GATE)
        outer, scopes.stack = scopes.stack, scopes.stack[:1]
        with tokens.visiting(subroutine.source, subroutine.start):
            tokens.expect("(")
            formals = [self._formal_argument() for _ in tokens.listed(")")]
            returns = tokens.accept("->")
            result_type = self._declarations.classical_type() if returns else ClassicalType("float")
            body = tokens.place
        scopes.stack = outer
        names = self._arguments(formals)
        scopes.stack = outer[:1]
        self._result_types.append(result_type)
        result: Value = _NO_RESULT
        with tokens.visiting(subroutine.source, body):
            try:
                self.block(names)
            except Jump as jump:
                if jump.keyword != "return":
                    raise InputError(f"{jump.keyword!r} cannot leave a subroutine") from None
                result = jump.value
        self._result_types.pop()
        scopes.stack = outer
        return result

    def _formal_argument(self) -> tuple[str, ClassicalType]:
        """The type's name is "qubit" for qubits, and "array" for an array passed by reference."""
        tokens, size = self._tokens, self._expressions.optional_size
        if tokens.peek() in ("qubit", "qreg", "creg"):
            kind, width = "bit" if tokens.take() == "creg" else "qubit", size()
            return tokens.name(), ClassicalType(kind, width or size())
        if tokens.accept("readonly") or tokens.accept("mutable") or tokens.peek() == "array":
            tokens.expect("array")
            tokens.skip_brackets("[")
            return tokens.name(), ClassicalType("array")
        declared = self._declarations.classical_type()
        return tokens.name(), declared

    def _arguments(self, formals: list[tuple[str, ClassicalType]]) -> dict[str, Symbol]:
        tokens, names = self._tokens, {}
        tokens.expect("(")
        for name, kind in formals:
            if tokens.peek() == ")":
                raise InputError(f"the subroutine's argument {name!r} is missing")
            names[name] = self._argument(name, kind)
            if tokens.peek() != ")":
                tokens.expect(",")
        if not tokens.accept(")"):
            raise InputError(f"the subroutine takes only {len(formals)} argument(s)")
        return names

    def _argument(self, name: str, kind: ClassicalType) -> Symbol:
        if kind.name == "qubit":
            qubits = list(members(self._registers.qubit_operand()))
            if len(qubits) != (kind.width or 1):
                raise InputError(f"{name!r} takes {kind.width or 1} qubit(s), not {len(qubits)}")
            return QubitName(qubits if kind.width else qubits[0])
        if kind.name != "array":
            return Variable(kind, self._declarations.value_of(kind))
        array = self._scopes.find(self._tokens.name())
        if not (isinstance(array, Variable) and array.type.shape) or self._tokens.peek() == "[":
            raise InputError(f"{name!r} takes a whole array")
        return array

    def _condition(self) -> bool:
        self._tokens.expect("(")
        value = self._expressions.read(integer_division=True)
        self._tokens.expect(")")
        if isinstance(value, Expression):
            raise InputError("control flow cannot depend on an input")
        return value != 0

    def _loop_values(self, kind: ClassicalType) -> Sequence[Value]:
        tokens = self._tokens
        if tokens.accept("{"):
            return [self._declarations.value_of(kind) for _ in tokens.listed("}")]
        if tokens.accept("["):
            values = self._registers.index_or_range(None)
            if isinstance(values, range):
                tokens.expect("]")
                return values[: MAX_SIZE + 1]
        else:
            array = self._scopes.find(tokens.take())
            values_of_array = array.value if isinstance(array, Variable) else None
            if isinstance(values_of_array, list) and tokens.peek() != "[":
                return values_of_array
        raise InputError("a loop runs over a range such as [0:3], a set such as {0, 2} or an array")

    def _loop(self, iterations: Iterable[dict[str, Symbol]], length: int) -> None:
        """Read the next block once for each scope in `iterations`."""
        tokens, lengths = self._tokens, self._loop_lengths
        if len(lengths) >= MAX_LOOP_DEPTH or length * math.prod(lengths) > MAX_SIZE:
            raise InputError(
                f"loops are nested more than {MAX_LOOP_DEPTH} deep, or run over {MAX_SIZE:,} times"
            )
        start = tokens.place
        tokens.skip_statement()
        end = tokens.place
        cost = 1 + (end - start) // _TOKENS_PER_GATE
        self._inliner.spend(max(length, 1) * cost)
        lengths.append(length)
        try:
            for count, names in enumerate(iterations):
                if count >= length:
                    self._inliner.spend(cost)
                tokens.place = start
                if not self._iteration(names):
                    break
        finally:
            lengths.pop()
        tokens.place = end

    def _iteration(self, names: dict[str, Symbol]) -> bool:
        """Whether the loop goes on."""
        try:
            self.block(names)
        except Jump as jump:
            if jump.keyword not in ("break", "continue"):
                raise
            return jump.keyword == "continue"
        return True


def _converted(kind: ClassicalType, value: Value) -> Value:
    return value if isinstance(value, Unknown | list) else kind.convert(value)
