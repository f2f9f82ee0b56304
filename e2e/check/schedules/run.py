#!/usr/bin/env python3
"""Plays each schedule beside the recorder, and leaves the evidence in OUT for verdict.py.

usage: run.py BIN OUT [SCHEDULE...]     BIN holds keelhaul and check, which is e2e/check
"""
import gzip
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

PORT = 26000
HOSTS = {"gateways": 2, "sequencers": 3, "chains": 6, "settlement": 3, "oracles": 2}


def urls(first, count):
    return [f"http://127.0.0.1:{PORT + first + i}" for i in range(count)]


GATEWAYS, SEQUENCERS, SETTLEMENT, ORACLES = urls(0, 2), urls(2, 3), urls(11, 3), urls(14, 2)
DIRECTORIES = {"restarts": "net[1]"}


def is_ready(url):
    try:
        return urllib.request.urlopen(url + "/readyz", timeout=1).status == 200
    except OSError:
        return False


def signal_all(processes, number):
    for process in processes:
        os.kill(process, number)


def is_stopped(process):
    """A thread that is in the middle of a write finishes it before it stops."""
    return all("State:\tT" in status.read_text() for status in Path(f"/proc/{process}/task").glob("*/status"))


class Run:
    def __init__(self, binaries, out, name):
        self.keelhaul, self.check = binaries / "keelhaul", binaries / "check"
        self.out, self.net = out / name, out / name / DIRECTORIES.get(name, "net")
        self.workload = Path(__file__).with_name(name + ".json")
        self.facts = {"aimed": []}

    def now(self):
        return time.time() - self.facts["start"]

    def wait_until(self, second):
        time.sleep(max(0, second - self.now()))

    def fault(self, do, target):
        fault = {"do": do, "target": target, "at": self.now(), "for": 1, "spares": self.spares()}
        fault["exit"] = subprocess.run([self.keelhaul, "fault", "--dir", self.net, do, target, "--for", "1s"]).returncode
        self.facts["aimed"].append(fault)

    def spares(self):
        """Names the nodes that have pruned a log, and so write over old segments."""
        return [d.name for d in sorted((self.net / "data").iterdir()) if any(d.glob("**/*.log.spare"))]

    def strike_settlement_leader(self, do, second):
        self.wait_until(second)
        for url in SETTLEMENT:
            status = json.load(urllib.request.urlopen(url + "/status", timeout=2))
            if status.get("leader"):
                return self.fault(do, status["name"])

    def is_saving_checkpoint(self):
        """A checkpoint writes its streams first and its head last, so one is under way while a stream is the newer."""
        def last_write(log):
            return max((segment.stat().st_mtime for segment in log.glob("*.log")), default=0)

        try:
            states = self.net.glob("data/sequencer-*/**/state-*")
            return any(last_write(state / "accounts") > last_write(state / "heads") for state in states)
        except FileNotFoundError:  # A segment has just been pruned.
            return False

    def find_sequencers(self):
        """Returns the ids of the sequencers' processes. It fails unless it finds all, or the aim would be weaker unnoticed."""
        wanted, found = [b"sequencer", b"--config", bytes(self.net / "config")], []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                arguments = (process / "cmdline").read_bytes().split(b"\0")
            except OSError:  # It has just ended.
                continue
            if arguments[1:4] == wanted:
                found.append(int(process.name))
        if len(found) != len(SEQUENCERS):
            raise RuntimeError(f"found {len(found)} of {len(SEQUENCERS)} sequencers")
        return found

    def strike_in_checkpoint(self, first, last):
        """A checkpoint is short. So this stops the sequencers at once, and kills them only if it is still unfinished then."""
        self.wait_until(first)
        sequencers = self.find_sequencers()
        while self.now() < last:
            if self.is_saving_checkpoint():
                signal_all(sequencers, signal.SIGSTOP)
                while not all(map(is_stopped, sequencers)):
                    time.sleep(0.001)
                if self.is_saving_checkpoint():
                    return self.fault("kill", "sequencers")
                signal_all(sequencers, signal.SIGCONT)
            time.sleep(0.002)

    def strike_when(self, condition, target, first, last, delay):
        self.wait_until(first)
        while self.now() < last:
            if condition():
                time.sleep(delay)
                return self.fault("kill", target)
            time.sleep(0.02)

    def strike_after_restarts(self):
        """Twice kills the leader as soon as a restarted sequencer is ready, and then each wiped chain once it is rebuilt."""
        for _ in range(2):
            self.strike_when(lambda: all(map(is_ready, SEQUENCERS)), "leader", 17.5, 37, 0.1)
        for chain, first, delay in ("ferrow", 46.2, 0), ("quay", 60.2, 0.5):
            log = self.net / "logs" / f"{chain}.log"
            self.strike_when(lambda: "msg=rebuilt" in log.read_text(), chain, first, first + 12, delay)

    def configure(self, tuning, genesis):
        config = self.net / "config"
        hosts = [f"--{role}=" + ",".join(["127.0.0.1"] * n) for role, n in HOSTS.items()]
        init = [self.keelhaul, "init", "--dir", config, "--testing", f"--port={PORT}", "--workload", self.workload]
        subprocess.run(init + hosts, check=True, stdout=subprocess.DEVNULL)
        topology, rules = config / "network.toml", config / "genesis.json"
        for key, value in tuning.items():
            topology.write_text(re.sub(rf"{key} = \d+", f"{key} = {value}", topology.read_text()))
        rules.write_text(json.dumps(json.loads(rules.read_text()) | genesis))

    def record(self, outages):
        seconds = sum(phase["seconds"] for phase in json.loads(self.workload.read_text())["phases"])
        nodes = ["--gateways", ",".join(GATEWAYS), "--settlement", ",".join(SETTLEMENT), "--oracles", ",".join(ORACLES)]
        command = [self.check, "run", self.out / "record.json.gz", f"--for={seconds - 1}s", f"--outages={outages}"]
        self.wait_until(0)
        with open(self.out / "check.txt", "w") as log:
            self.facts["check"] = subprocess.run(command + nodes, stdout=log, stderr=log).returncode

    def replay(self):
        """Judges the record afresh, up to the last block whose digest the recorder has from an oracle."""
        verdicts = json.load(gzip.open(self.out / "record.json.gz"))["Verdicts"]
        last = max(int(blocks[-1]["SettlementBlock"], 16) for blocks in verdicts.values())
        command = [self.keelhaul, "replay", "--dir", self.net, "--json", f"--to={last}"]
        with open(self.out / "replay.json", "w") as log:
            self.facts["replay"] = subprocess.run(command, stdout=log).returncode

    def play(self, aim, outages=0, tuning=None, genesis=None):
        self.out.mkdir(parents=True)
        self.configure(tuning or {}, genesis or {})
        command = [self.keelhaul, "bench", "--workload", self.workload, "--dir", self.net, "--report", self.out / "report.json"]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        threads = [threading.Thread(target=self.record, args=[outages]), threading.Thread(target=aim, args=[self])]
        with open(self.out / "bench.txt", "w", buffering=1) as log:
            for line in bench.stdout:
                log.write(line)
                if start := re.match(r"Running .* from (\d+):(\d+):(\d+)", line):
                    self.facts["start"] = time.mktime(time.localtime()[:3] + tuple(map(int, start.groups())) + (0, 0, -1))
                    for thread in threads:
                        thread.start()
                elif line.startswith("Waiting for the last verdicts"):
                    bench.send_signal(signal.SIGSTOP)  # or it would stop the network under the recorder
                    for thread in threads:
                        thread.join()
                    bench.send_signal(signal.SIGCONT)
                elif line.startswith("Auditing"):
                    self.replay()
        self.facts["bench"] = bench.wait()
        self.facts["spares"] = self.spares()
        (self.out / "facts.json").write_text(json.dumps(self.facts))
        shutil.move(self.net / "logs", self.out / "logs")
        shutil.rmtree(self.net)


# What a workload file cannot say: faults that are aimed by the network's state, and settings that bring pruning forward.
SCHEDULES = {
    "single": dict(aim=lambda run: run.strike_settlement_leader("wipe", 41.52)),
    "combined": dict(aim=lambda run: run.strike_settlement_leader("corrupt", 124), tuning={"retain_mib": 64}, genesis={"claimWindow": 10}),
    "outages": dict(aim=lambda run: run.strike_in_checkpoint(36, 70), outages=4),
    "restarts": dict(aim=Run.strike_after_restarts, outages=2),
}

if __name__ == "__main__":
    for name in sys.argv[3:] or SCHEDULES:
        Run(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), name).play(**SCHEDULES[name])
