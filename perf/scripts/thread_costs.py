"""Follows the CPU time of a local cluster's threads, by their jobs. It needs Linux."""
import json
import re
import threading
import time
from collections import Counter
from pathlib import Path

# Each job, and how the names of its threads begin. The first that fits counts.
JOBS = {
    "search": "index-search",
    "clients": "clients-",
    "coordinator": "searches-",
    "replica": "replica-",
    "control": "control-|raft|consensus|.*-server-|.*@",
    "writes": "writes-",
    "log": "log-",
    "puts": "index-(put|read|takedown|apply)",
    "merges": "index-",
    "compiler": "C[12] ",
    "rest": "",
}

# Merges and compiling come in lumps, and would hide any other change in a short step.
APART = ("search", "merges", "compiler")


class ThreadCosts:
    """Samples once a second, within a `with`."""

    def __init__(self, folder):
        self.pids = [node["pid"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]]
        self.samples = []
        self.stopped = threading.Event()
        self.sampler = threading.Thread(target=self.follow)

    def __enter__(self):
        self.sampler.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.sampler.join()

    def follow(self):
        while not self.stopped.wait(1):
            threads = {}
            for thread in (each for pid in self.pids for each in Path(f"/proc/{pid}/task").iterdir()):
                try:
                    nanos, _, turns = map(int, (thread / "schedstat").read_text().split())
                    threads[thread] = (thread / "comm").read_text(), nanos, turns
                except OSError:
                    pass  # It has ended.
            self.samples.append((time.monotonic(), threads))

    def describe(self, seconds, rate):
        """The µs of a query in the last seconds, less two in which the driver winds up."""
        end = self.samples[-1][0]
        (began, before), *_, (ended, after) = [each for each in self.samples if 2 <= end - each[0] <= seconds]
        queries = (ended - began) * rate
        micros, switches = Counter(), 0
        for thread, (name, nanos, turns) in after.items():
            _, old_nanos, old_turns = before.get(thread, (name, 0, 0))
            job = next(job for job, names in JOBS.items() if re.match(names, name))
            micros[job] += (nanos - old_nanos) / 1000 / queries
            switches += (turns - old_turns) / queries
        overhead = sum(cost for job, cost in micros.items() if job not in APART)
        jobs = " ".join(f"{job}={micros[job]:.0f}" for job in JOBS)
        return f"overhead={overhead:.0f} {jobs} switches={switches:.1f}"
