#!/usr/bin/env python3
"""Prints where the time of a run of fleet-run.sh went.

Usage: fleet-summary.py DIRECTORY [NAME=START..END]...

DIRECTORY has each machine's output directory. For each step, it prints the seconds from the first beginning until half, 90% and all of the
machines had finished, and their use of processor, network and disk up to the 90%. Each further argument adds a range, in seconds since 1970.
"""
import bisect
import datetime
import pathlib
import re
import statistics
import sys

SAMPLE_FIELDS = "time user system idle iowait interrupt steal peers generator sent written busy".split()
TICK_FIELDS = SAMPLE_FIELDS[1:7]


def read_lines(path):
    return path.read_text().splitlines() if path.exists() else []


def read_samples(machine):
    rows = (line.split() for line in read_lines(machine / "samples"))
    return [dict(zip(SAMPLE_FIELDS, map(float, row))) for row in rows if len(row) == len(SAMPLE_FIELDS)]


def compute_usage(samples, start, end):
    """Returns one machine's percentages and rates between two times, or None without two samples."""
    times = [sample["time"] for sample in samples]
    samples = samples[bisect.bisect_left(times, start):bisect.bisect_right(times, end)]
    if len(samples) < 2:
        return None
    # The ticks of the processes decrease when one of them ends.
    change = {field: sum(max(0, later[field] - earlier[field]) for earlier, later in zip(samples, samples[1:])) for field in SAMPLE_FIELDS}
    tick_count = sum(change[field] for field in TICK_FIELDS)
    usage = {field + "_percent": 100 * change[field] / tick_count for field in TICK_FIELDS + ["peers", "generator"]}
    usage.update({field + "_MB/s": change[field] / change["time"] / 1e6 for field in ("sent", "written")})
    usage["disk_busy_percent"] = change["busy"] / change["time"] / 10
    return usage


def print_usage(label, machines, start, end):
    usages = [usage for machine in machines if (usage := compute_usage(samples_by_machine[machine], start, end))]
    if usages:
        print(f"  {label}:", ", ".join(f"{field} {statistics.mean(usage[field] for usage in usages):.1f}" for field in usages[0]))


def print_completions(name, start, completions):
    """Takes a pair of a time and a machine for each completion."""
    completions.sort()
    tail_index = (len(completions) - 1) * 9 // 10
    median, tail, last = (completions[index][0] - start for index in (len(completions) // 2, tail_index, -1))
    print(f"{name}: {len(completions)} finished; half after {median:.1f} s, 90% after {tail:.1f} s, the last after {last:.1f} s")
    print_usage("all machines", samples_by_machine, start, start + tail)
    print_usage("machines of the last 10%", [machine for _, machine in completions[tail_index + 1:]], start, start + tail)


samples_by_machine = {machine: read_samples(machine) for machine in pathlib.Path(sys.argv[1]).iterdir() if machine.is_dir()}
events = {}
for machine in samples_by_machine:
    for line in read_lines(machine / "events"):
        time, kind, subject = line.split()[:3]
        if kind in ("begin", "end"):
            events.setdefault(subject, {}).setdefault(kind, []).append((float(time), machine))
    for line in read_lines(machine / "evacuations"):
        if match := re.match(r'time=(\S+) .*msg="evacuation (started|has handed off|complete)', line):
            time = datetime.datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp()
            steps = {"started": [("documents", "begin"), ("disk", "begin")], "has handed off": [("documents", "end")], "complete": [("disk", "end")]}
            for subject, kind in steps[match[2]]:
                events.setdefault(f"evacuation, {subject}", {}).setdefault(kind, []).append((time, machine))
for name, step in sorted(events.items(), key=lambda item: min(item[1]["begin"])):
    if "end" in step:
        print_completions(f"{name} ({len(step['begin'])} began)", min(step["begin"])[0], step["end"])
for argument in sys.argv[2:]:
    name, bounds = argument.split("=")
    print(name)
    print_usage("all machines", samples_by_machine, *map(float, bounds.split("..")))
