"""Runs a short steady.json once for each setting that is named, and prints a line for each."""
import json, os, random, shutil, subprocess, sys
w = json.load(open("workloads/steady.json"))
w["phases"][0]["seconds"], w["phases"][1]["seconds"] = 4, 20
json.dump(w, open("short.json", "w"))
for setting in sys.argv[1:]:
    env = dict(os.environ, **dict(pair.split("=") for pair in setting.split("+")))
    subprocess.run(["./k", "bench", "--workload", "short.json", "--dir", "net", "--seed", str(random.randrange(1 << 30)), "--report", "r.json"], env=env, stdout=subprocess.DEVNULL)
    shutil.rmtree("net")
    os.sync()
    r = json.load(open("r.json"))
    nodes = lambda by_role: sum(value for role, value in by_role.items() if role != "bench")
    l = r["latencyMs"]
    print(f"{setting} p50 {l['p50']:.2f} p99 {l['p99']:.1f} p999 {l['p999']:.1f} cores {nodes(r['cores']):.2f} seq {r['cores']['sequencer']:.2f} MiB {nodes(r['peakMemoryMiB']):.0f} stolen {r.get('stolenCores', 0):.1f} broken {r['broken']}", flush=True)
