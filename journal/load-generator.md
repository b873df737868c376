# Load generator

All figures are from one 32-core machine that other jobs kept at a load average of 100 to 500.

## Verifying cheaply, on any machine

A document is a 24-byte stamp (seed, index, write number) and a slice of one shared 1 MB random pattern. Generating is a copy and
checking is a comparison. Repetition cannot flatter the archive, which sees only ciphertext. Writes of one object never overlap,
so staleness is one comparison with the newest write that was acknowledged or read before the read began. Only objects written
after the load have any state. A full linearizability check is left to the tests.

Shards split by object index, not by group. By group, batches would be full at any shard count, but every machine would hash all
40 million names, and each generator would talk to a few leaders only.

## A wrong first design: one session for load and measurement

The first storm run reported 128 of 128 groups without a majority for 40 s, and 96.8 s for the storm, while the peers' counters later
showed rotation going on. The generator had been starved of CPU, its reads had piled up, and its status calls waited behind them.
The workload now has its own session.

That isolated a product fault. Stopping the generator for 11 s at 3,000 reads/s left the client answering 20% of the reads over the
run, and it had not recovered 40 s later, while the second session saw every group healthy. Each waiting read dialled its own TLS
connection and sent its own pings (21% and 10% of the profile). The client now bounds the reads that wait for one peer. The next storm
run took 7.6 s and answered every read.

The same run showed that the client reports its own overload as `no_majority`, which raised "answered where holder and majority are up"
from 21% to 86%. Such refusals are now excused only in a run that expects faults. There the figure still trusts the client's reason.
