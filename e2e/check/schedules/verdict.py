#!/usr/bin/env python3
"""Holds what run.py left in OUT against each promise. Evidence that is missing is a failure.

usage: verdict.py OUT [SCHEDULE...]
"""
import gzip
import json
import re
import sys
from datetime import datetime
from pathlib import Path

from run import SCHEDULES


def recorded_misses(record, start):
    """Yields each missed leg of the recorder's promises as the load reports its own: by the second in which it was asked for."""
    chains = {int(c["ChainID"], 16): c["Name"] for c in record["Network"]["Chains"]}
    missed = {b["Sequence"]: b["MissedLegs"] for vs in record["Verdicts"].values() for v in vs for b in v["Broken"] or []}
    asked, promises = {}, {}
    for call in record["Calls"]:
        if call["Method"] == "keelhaul_promise":
            asked.setdefault(call["Request"], []).append(call["Sent"])
        if call["Method"] in ("keelhaul_promise", "keelhaul_getReceipt") and call.get("Result"):
            promises[call["Request"]] = call["Result"]["promise"]
    for request, promise in promises.items():
        for leg in missed.get(promise["sequence"], []):
            second = int(min(map(datetime.fromisoformat, asked[request])).timestamp() - start)
            yield {"chain": chains[int(promise["legs"][int(leg, 16)]["chainId"], 16)], "from": second, "to": second + 1}


def second_of(clock, start):
    h, m, s = map(float, clock.split(":"))
    return (h * 3600 + m * 60 + s - start) % 86400


class Evidence:
    def __init__(self, path):
        self.name = path.name
        self.workload = json.loads(Path(__file__).with_name(self.name + ".json").read_text())
        self.facts, self.report, self.replay = (json.loads((path / f"{n}.json").read_text()) for n in ("facts", "report", "replay"))
        self.bench, self.check = (path / "bench.txt").read_text(), (path / "check.txt").read_text()
        self.logs = {log.stem: log.read_text() for log in (path / "logs").iterdir()}
        record = json.load(gzip.open(path / "record.json.gz"))
        self.verdicts, self.recorded_misses = record["Verdicts"], list(recorded_misses(record, self.facts["start"]))
        self.timed_gaps = [(second_of(at, self.facts["start"]), int(ms)) for at, ms in re.findall(r"(\S+): no new promise for (\d+) ms", self.check)]
        self.gaps = [ms for _, ms in self.timed_gaps]


def judged(check_rules, audit_rules):
    """Asks both judges, by the words with which their rules begin."""

    def test(e):
        ok, tested = not any(v.startswith(audit_rules) for v in e.report["violations"]), 0
        for rule in check_rules:
            found = re.search(rf"(\d+) of +(\d+) failed: {rule}", e.check)
            ok, tested = ok and bool(found) and found[1] == "0", tested + (int(found[2]) if found else 0)
        return ok, f"{tested} tests"

    return test


def replay_agrees(e):
    broken = e.report["broken"] + e.report["others"]["broken"]
    seen = {v["Digest"] for vs in e.verdicts.values() for v in vs if int(v["SettlementBlock"], 16) == e.replay["settlementBlock"]}
    return seen == {e.replay["digest"]} and e.replay["broken"] == broken, f"block {e.replay['settlementBlock']}, {broken} broken"


def one_loss_is_harmless(e):
    broken, gap = e.report["broken"] + e.report["others"]["broken"], max(e.gaps + [e.report["longestGapMs"]])
    return broken == 0 and gap <= 500 and e.report["unanswered"] == 0, f"{broken} broken, {e.report['unanswered']} unanswered, gap {gap:.0f} ms"


def others_are_unharmed(e):
    """A chain may miss only what was asked for from 8 s before a fault on it, which is as far as a promise reaches, until 10 s after."""
    faults, misses = e.workload["faults"], e.report["misses"] + e.recorded_misses
    stray = [m for m in misses if not any(f["target"] == m["chain"] and f["at"] - 8 <= m["from"] and m["to"] <= f["at"] + f["for"] + 10 for f in faults)]
    return not stray, f"{len(e.recorded_misses)} of the recorder's legs missed; stray misses: {stray}"


def lag_is_paid_soon(e):
    lag = e.workload["faults"][0]
    waits = [m["paidWithinMs"] for m in e.report["misses"] if m["chain"] == lag["target"] and m["from"] < lag["at"] + lag["for"]]
    return bool(waits) and max(waits) <= 5000, f"{waits} ms"


def catch_ups(log):
    """Yields the seconds from each start of a replica until it was trusted, or None if it never was."""
    for life in re.split(r'(?m)^(?=.*msg="log loaded)', log)[1:]:
        times = [datetime.fromisoformat(t) for t in re.findall(r'time=(\S+) .*msg="(?:log loaded|caught up)', life)]
        yield round((times[1] - times[0]).total_seconds(), 1) if len(times) > 1 else None


def replicas_catch_up(e):
    times = {name: list(catch_ups(log)) for name, log in e.logs.items() if name.startswith(("sequencer", "settlement"))}
    slowest = max(t or 0 for name, ts in times.items() if name.startswith("sequencer") for t in ts)
    return slowest <= 20 and all(None not in ts for ts in times.values()), f"slowest sequencer {slowest} s"


def nothing_dies(e):
    died = [name for name, log in e.logs.items() if re.search(r"(?m)^(panic:|fatal error:|keelhaul: error)", log)]
    return not died and "a node has ended" not in e.bench, f"{died}"


def outages_end(e):
    gap = max(e.gaps + [e.report["longestGapMs"]])
    return gap <= 1000 + 16000, f"gap {gap:.0f} ms, of which 1 s down"


def gaps_between(e, first, last):
    return [ms for at, ms in e.timed_gaps if first <= at < last] + [f["gapMs"] for f in e.report["faults"] if first <= f["at"] < last]


def losses_after_restarts_are_harmless(e):
    """Until 78 s no sequencer is lost while another is not ready, and only ferrow and quay are struck."""
    faults, gap = e.workload["faults"] + e.facts["aimed"], max(gaps_between(e, 0, 78))
    early = [m for m in e.report["misses"] + e.recorded_misses if m["from"] < 82.3 - 8]
    stray = [m for m in early if not any(f["target"] == m["chain"] and f["at"] - 8 <= m["from"] and m["to"] <= f["at"] + f["for"] + 10 for f in faults)]
    return gap <= 500 and not stray, f"gap {gap:.0f} ms; stray misses: {stray}"


def a_follower_behind_is_enough(e):
    gap = max(gaps_between(e, 127, 146))
    return gap <= 3000, f"gap {gap:.0f} ms"


def logs_are_found(e):
    """No replica's disk is harmed, so each finds its log at every start but the first."""
    ends = {name: re.findall(r'msg="log loaded.* next=(\d+)', log)[1:] for name, log in e.logs.items() if name.startswith(("sequencer", "settlement"))}
    return all(ns and "0" not in ns for ns in ends.values()), f"{sum(map(len, ends.values()))} restarts"


def all_blows_fell(e):
    targets = [f["target"] for f in e.facts["aimed"]]
    return targets == ["leader", "leader", "ferrow", "quay"], f"{[(f['target'], round(f['at'], 1)) for f in e.facts['aimed']]}"


def is_quick(e):
    calm = e.report["phases"][1]
    return calm["latencyMs"]["p99"] < 15 and calm["receipts"] >= 0.999 * calm["offered"] > 390_000, f"p99 {calm['latencyMs']['p99']:.1f} ms"


def is_complete(e):
    aimed = e.facts["aimed"]
    done = len(e.report["faults"]) == len(e.workload["faults"]) and aimed and all(f["exit"] == 0 for f in aimed)
    clean = e.facts["bench"] == e.facts["check"] == e.facts["replay"] == 0 and not e.report["violations"]
    return done and clean, f"{e.report['honored'] + e.report['broken']} promises"


ALL = list(SCHEDULES)
PROMISES = [
    ("1 receipts verify", ALL, judged(["a receipt verifies"], ("every answer",))),
    ("2 honored or judged broken", ALL, judged(["every promise is judged"], ("every promise is judged", "verdicts are right"))),
    ("3 paid in full, once", ALL, judged(["a broken promise"], ("a broken promise",))),
    ("4 promise order, and in place", ALL, judged(["places and epochs", "a transaction lands"], ("places on", "a leg that"))),
    ("5 nothing given twice", ALL, judged(["no position", "places and epochs"], ("no sequence", "no position", "epochs"))),
    ("6 the same promise", ALL, judged(["the same request"], ("the same request",))),
    ("7 no overcommitment", ALL, judged(["no block"], ("no block", "no recipient", "conflicting", "nonces"))),
    ("8 a refusal leaves no trace", ALL, judged(["a refusal"], ("a refused",))),
    ("9 pending nonces", ALL, judged(["the next nonce"], ())),
    ("10 no sure penalties (audit only)", ALL, judged([], ("a sender is refused",))),
    ("11 oracles agree", ALL, judged(["oracles agree"], ("oracles agree",))),
    ("11 a replay agrees", ALL, replay_agrees),
    ("12 finality", ALL, judged(["chains and settlement"], ("what is final",))),
    ("13 collateral", ALL, judged(["collateral"], ("units",))),
    ("14 failover within 3 s", ALL, judged(["receipts resume"], ("receipts resume",))),
    ("15 one loss breaks nothing, within 500 ms", ["single"], one_loss_is_harmless),
    ("16 a chain's fault harms no other", ["combined"], others_are_unharmed),
    ("16 a lag is paid within 5 s", ["combined"], lag_is_paid_soon),
    ("17 replicas catch up, sequencers within 20 s", ALL, replicas_catch_up),
    ("17 no node dies unasked", ALL, nothing_dies),
    ("18 back within 16 s of an outage", ["outages", "restarts"], outages_end),
    ("15, 16 a loss after a restart breaks nothing else, within 500 ms", ["restarts"], losses_after_restarts_are_harmless),
    ("14 a quorum that needs a follower 4 s behind, within 3 s", ["restarts"], a_follower_behind_is_enough),
    ("17 a restart finds its log in net[1]", ["restarts"], logs_are_found),
    ("17 restarted sequencers and wiped chains were back in time to be struck", ["restarts"], all_blows_fell),
    ("19 p99 under 15 ms in the 10 s before the faults", ALL, is_quick),
    ("every fault was done, and both judges are content", ALL, is_complete),
]

if __name__ == "__main__":
    runs = [Evidence(Path(sys.argv[1], name)) for name in sys.argv[2:] or ALL]
    failed = False
    for promise, schedules, test in PROMISES:
        if results := [(e.name, *test(e)) for e in runs if e.name in schedules]:
            notes = "; ".join(f"{name}{'' if ok else ' FAILED'} {note}" for name, ok, note in results)
            held = all(ok for _, ok, _ in results)
            failed = failed or not held
            print("held  " if held else "FAILED", f"{promise}: {notes}")
    sys.exit(failed)
