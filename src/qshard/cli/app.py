"""The list of commands, and how failures and signals become one line and an exit code."""

import atexit
import errno
import gc
import logging
import os
import signal
import sys
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Annotated, NoReturn

import typer

from qshard import __version__
from qshard.cli import (
    analysis,
    clusters,
    computing,
    evolution,
    exact,
    losses,
    molecules,
    parameter_sweep,
    planning,
    response,
    runs,
    training,
    transition,
)
from qshard.cli.groups import with_groups
from qshard.cli.memory_watch import in_watched_child
from qshard.cli.output import Interrupted, MessageHandler, say
from qshard.cli.progress import showing_progress
from qshard.cluster.node.limits import exceeded_limit, memory_limit
from qshard.errors import InputError, QshardError, RefusedError

_PANELS: dict[str, tuple[Callable[..., None], ...]] = {
    "Molecules": (molecules.demo, molecules.solve, exact.exact, analysis.nevpt2, molecules.ansatz),
    "Train": (training.train, parameter_sweep.sweep, training.resume),
    "Compute": (
        computing.evaluate,
        computing.simulate,
        analysis.analyze,
        computing.overlap,
        losses.metric,
        evolution.evolve,
        response.spectrum,
        response.greens_function,
        transition.transition,
        planning.plan,
    ),
    "Look at a run": (
        runs.status,
        runs.metrics,
        runs.history,
        runs.report,
        runs.export,
        runs.verify,
        runs.stop,
    ),
    "Clusters": (clusters.node, clusters.compile, runs.delete),
}
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_REPEAT_S = 1.0
_BLAS_SPIN_CYCLES_LOG2 = "20"
"""By default each of OpenBLAS's threads spins for about 0.1 s, as soon as NumPy is imported."""
_was_interrupted = _is_watched = False


def main() -> NoReturn:
    _fill_closed_streams()
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", _BLAS_SPIN_CYCLES_LOG2)
    atexit.register(_collect_garbage_once)
    for number in _STOP_SIGNALS:
        signal.signal(number, _interrupt)
    messages = logging.getLogger("qshard.api")
    messages.addHandler(MessageHandler())
    messages.setLevel(logging.INFO)
    try:
        try:
            with _naming_memory_limit():
                _run_command()
        finally:
            for number in _STOP_SIGNALS:
                if signal.getsignal(number) is _interrupt:  # Nothing is left to interrupt.
                    signal.signal(number, _let_next_signal_kill)
    except Interrupted as interruption:
        _fail(" ".join(["Interrupted.", *getattr(interruption, "__notes__", ())]), 1)
    except Exception:
        if not _was_interrupted:
            raise
        _fail("Interrupted.", 1)  # Native code, even Python's import, may raise another error.
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        _drop_unwritable_output()


def _naming_memory_limit() -> AbstractContextManager[None]:
    """Watch a command that has such a limit. A node has its own signals, and watches its parts."""
    global _is_watched
    if not (limit := memory_limit()) or sys.argv[1:2] == ["node"]:
        return nullcontext()
    _is_watched = True
    return in_watched_child(limit, _STOP_SIGNALS)


def _run_command() -> NoReturn:
    try:
        with showing_progress():
            arguments = sys.argv[1:] or ["--help"]
            code = build_app(arguments[0])(arguments, "qshard", standalone_mode=False)
        sys.stdout.flush()
        sys.exit(code)
    except typer.TyperException as error:
        _fail(f"error: {error.format_message()} See --help.", InputError.exit_code)
    except QshardError as error:
        cause = error.__context__
        is_out_of_files = isinstance(cause, OSError) and cause.errno == errno.EMFILE
        if cause and is_out_of_files and not isinstance(error, RefusedError):
            _fail(f"error: {error}. {exceeded_limit(cause)}", RefusedError.exit_code)
        _fail(f"error: {error}", error.exit_code)
    except BrokenPipeError:  # The reader has had enough.
        sys.exit(1)
    except (OSError, MemoryError, RuntimeError, ImportError) as error:
        message = f"error: {str(error) or 'out of memory'}"
        if limit := exceeded_limit(error):
            _fail(f"{message}. {limit}", RefusedError.exit_code)
        if isinstance(error, RuntimeError | ImportError):
            raise
        _fail(message, 1)


def build_app(wanted: str = "") -> typer.Typer:
    """Return all commands, or only the `wanted` one if there is such, which starts sooner."""
    app = typer.Typer(
        callback=_options,
        add_completion=False,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    by_name = {
        command.__name__.replace("_", "-"): command
        for panel in _PANELS.values()
        for command in panel
    }
    if wanted in by_name:
        app.command()(with_groups(by_name[wanted]))
        return app
    for panel, commands in _PANELS.items():
        for command in commands:
            app.command(rich_help_panel=panel)(with_groups(command))
    standing = typer.Typer(help="Make, start, inspect and end a standing cluster.")
    for subcommand in (
        clusters.init,
        clusters.up,
        clusters.found,
        clusters.status,
        clusters.probe,
        clusters.drain,
        clusters.lift,
        clusters.clear,
        clusters.down,
    ):
        standing.command()(with_groups(subcommand))
    standing.command("import")(with_groups(clusters.import_))
    app.add_typer(standing, name="cluster", rich_help_panel="Clusters")
    return app


def _fill_closed_streams() -> None:
    """Open the null device for any closed standard stream.

    Otherwise messages go to standard output, and a socket or file takes the free descriptor.
    """
    for name, mode in ("stdin", "r"), ("stdout", "w"), ("stderr", "w"):
        if getattr(sys, name) is None:
            setattr(sys, name, stream := Path(os.devnull).open(mode))  # noqa: SIM115
            os.set_inheritable(stream.fileno(), True)


def _collect_garbage_once() -> None:
    """Spare Python the several collections of its exit, each of which walks every module."""
    gc.collect()
    gc.freeze()


def _drop_unwritable_output() -> None:
    """Python would try again when it ends, and then complain, and exit with 120."""
    for stream in sys.stdout, sys.stderr:
        try:
            stream.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())


def _show_version(asked: bool) -> None:
    if asked:
        print("qshard", __version__)
        raise typer.Exit


def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Simulate and train quantum circuits on a statevector sharded over many processes.

    Start with `qshard demo`.
    """


def _let_next_signal_kill(*_: object) -> None:
    """Have a second signal kill the process, in case cleaning up takes too long.

    A watched command leaves that to its parent.
    """
    for number in _STOP_SIGNALS:
        signal.signal(number, (lambda *_: None) if _is_watched else signal.SIG_DFL)


def _interrupt(*_: object) -> NoReturn:
    global _was_interrupted
    _was_interrupted = True
    _let_next_signal_kill()
    raise _watched(Interrupted())


def _watched(interruption: Interrupted) -> Interrupted:
    """Have the interruption raised again if it is dropped, as by a finalizer or by native code."""
    is_on_its_way = weakref.ref(interruption)

    def check(*_: object) -> None:
        gc.collect()
        if not is_on_its_way():
            raise _watched(Interrupted())

    signal.signal(signal.SIGALRM, check)
    signal.setitimer(signal.ITIMER_REAL, _REPEAT_S, _REPEAT_S)
    return interruption


def _fail(message: str, exit_code: int) -> NoReturn:
    say(message)
    sys.exit(exit_code)
