"""Errors that are planted in a record, each with the rule that must find it."""

import math

ERRORS = []


def found_by(rule):
    return lambda plant: ERRORS.append((rule, plant))


def pick(record, op, kind="", holds=lambda call: True, client=""):
    calls = (call for call in record["calls"] if call["op"] == op and "answer" in call)
    calls = (c for c in calls if (c["run"] or "").startswith(kind) and c["call"].startswith(client))
    return next(c for c in calls if holds(c) and "'stopped'" not in str(c["answer"]))


def stream(record):
    kinds = "adam", "lbfgs", "loss", "start", "evolve"
    return pick(record, "compute", kinds, lambda call: len(call["rows"]) > 3)["rows"]


def final(record, op, kind="adam"):
    return pick(record, op, kind, client="after")


def nudge(holder, path, change):
    for key in path[:-1]:
        holder = holder[key]
    holder[path[-1]] = change(holder[path[-1]])


def wrong_value(op, kind, *path):
    def plant(record):
        calls = [call for call in record["calls"] if "answer" in call][::-1]
        nudge(pick({"calls": calls}, op, kind)["answer"], path, lambda value: value + 2e-10)

    plant.__name__ = f"a value of {kind or op}"
    ERRORS.append(("value", plant))


for own in "adam", "lbfgs", "loss", "start", "natural", "kept", "lent":
    wrong_value("compute", own, "status", "energy")
for own in "exact", "search", "casscf", "imaginary":
    wrong_value("compute", own, "energies", 0)
wrong_value("compute", "evolve", "overlaps", 7, 1)
wrong_value("compute", "spectrum", "values", 1, 0)
wrong_value("compute", "green", "values", 1, 0, 1, 1)
wrong_value("compute", "solve", "energy")
wrong_value("compute", "adapt", "variance")
wrong_value("compute", "scipy", "points", 1, 2, 5)
wrong_value("compute", "sweep", "ends", 1, 2, 5)
wrong_value("compute", "simulate", "amplitudes", 3, 0)
wrong_value("evaluate", "", 4)
wrong_value("analyze", "evolve", 0)


def last_bit(value):
    return math.nextafter(value, math.inf)


@found_by("bits")
def one_bit_of_a_step(record):
    nudge(stream(record), [1, "row", 1], last_bit)


@found_by("bits")
def one_bit_of_a_replayed_point(record):
    nudge(pick(record, "compute", "scipy"), ["points", 1, "row", 1], last_bit)


@found_by("bits")
def other_moments(record):
    call = pick(record, "compute", "natural")
    call["answer"]["status"]["manifest"]["optimizer"] = "0"


@found_by("once")
def a_repeated_step(record):
    stream(record).insert(1, stream(record)[1])


@found_by("once")
def a_skipped_step(record):
    del stream(record)[1]


@found_by("kept")
def a_lost_step(record):
    final(record, "history", "evolve")["answer"]["rows"].pop()


@found_by("kept")
def a_step_that_was_computed_again(record):
    told = stream(record)[1]
    final(record, "history", told["run"])["answer"]["rows"][told["row"][0] - 1][4] += 1


@found_by("kept")
def a_stale_status(record):
    final(record, "status", "green")["answer"]["step"] -= 1


@found_by("kept")
def a_lost_run(record):
    call = final(record, "history")
    del call["answer"]
    call.update(type="InputError", message="there is no run")


@found_by("manifest")
def a_missing_shard(record):
    del final(record, "status")["answer"]["manifest"]["shards"][0]


@found_by("files")
def a_lost_file(record):
    last = pick({"calls": record["calls"][::-1]}, "verify")
    lost = next(own["machine"] for own in record["faults"] if own.get("fault") == "last loss")
    last["answer"]["problems"].append(f"{lost}: a file is missing")


@found_by("files")
def a_lost_copy(record):
    final(record, "verify")["answer"]["problems"].append("m0: a file is missing")


@found_by("announced")
def a_silent_loss_of_ranks(record):
    answer = final(record, "history")["answer"]
    answer["notices"], answer["rows"][0][5] = [], 1


@found_by("bound")
def too_coarse_a_grid(record):
    final(record, "history", "kept")["answer"]["rows"][0][7] = 3e-11


@found_by("stop")
def an_undone_stop(record):
    status = final(record, "status")
    record["calls"].append(status | {"op": "stop", "at": status["at"] - 2, "answer": None})
    record["calls"][-1]["ended"], status["answer"]["state"] = status["at"] - 1, "running"


@found_by("identity")
def another_problem_is_taken(record):
    call = next(c for c in record["calls"] if c["op"] == "change" and "type" in c)
    del call["type"]


@found_by("identity")
def a_deleted_run_answers(record):
    deleted, answer = pick(record, "delete")["ended"], pick(record, "status", "adam")["answer"]
    call = next(c for c in record["calls"] if c["call"].startswith("churn") and c["at"] > deleted)
    call["answer"] = answer


@found_by("ends")
def a_call_that_never_ends(record):
    call = final(record, "history")
    del call["answer"]
    call["ended"] = math.inf


@found_by("ends")
def a_failed_run(record):
    final(record, "status")["answer"]["state"] = "failed"


@found_by("sound")
def a_traceback(record):
    record["logs"]["planted.out"] = "Traceback (most recent call last):"
