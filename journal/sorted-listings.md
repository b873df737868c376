# S3 listings that descend the tree

**Problem.** S3 needs keys in order, and peers cannot sort sealed names. The first page therefore read, decrypted, checked and sorted the whole result, and failed above 2 million keys.

| Option | Judgement |
|---|---|
| Order-preserving encryption | Shows every witness the order of all names. |
| Fetch only names, and then the records of one page | Still decrypts and sorts 2 million names, which is estimated at 3 CPU-seconds. Not built. It is the only option for one flat directory. |
| One shallow listing for each directory | A page of 1,000 keys in directories of 25 would ask every group 40 times. |
| **Read a level with the size of each subdirectory, and then a batch of adjacent ones** | Chosen. A first page needs one round for each large directory above it, and one for the batch. |

Batches double from 2,048 to 131,072 keys, so a whole listing of 2 million needs about 20 rounds. Each listing now has its own cursor, whose ID is in the marker.
That replaced the shared snapshots, and the sequence numbers that kept an older one from serving a newer listing. Two listings of one flat directory now need twice the memory.

On the four cores of [gatherers.md](gatherers.md), the first page of 2 million keys in directories of 1,000 fell from 14.1 s and 48 CPU-seconds to between 1.15 and 1.34 s, and 5 CPU-seconds.

**What remains** is the level itself. Each leader reads every record below it to count them, and names nearly each of 2,000 directories: 1.3 million entries from 1,024 groups.
On 32 cores the page takes 0.23 s instead of 7.2.
A flat directory is still read whole, and 200,000 keys took 0.83 s instead of 0.56. The probable causes, not separated, are the gatherers' wasted first pages, and connections that the benchmark's previous listing no longer leaves open.
