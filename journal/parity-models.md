# What the models of parity say

Two models precede the protocol: Promela for its safety rules, and `internal/parity/durability` for its losses.

## Safety

`spec/custody.pml` has a rebuild as a transfer without a sender, and `spec/stripe.pml` the life of a stripe. Each rule has a variant that fails without it.
One run with 4 transfer IDs, a corrupt copy and rebuilds, which the tests omit, had 12.5 million states and no violation. Three rules became more precise:

- **A rebuild is not prepared beside a pending handoff.** It does not suffice that a handoff's prepare cancels a rebuild. In the other order, the handoff commits,
  and the rebuild then replaces a healthy copy.
- **Shards that are still on the encoder are no spare rows.** A delete that counts them loses another member if the encoder and two holders die.
- **A delete erases the key in every stripe of its document**, of which there are two during a replacement.

The first version of `stripe.pml` had pending encodings, and dispersed the slots in any order. It did not finish in 10 minutes on a loaded machine.
With atomic fills and dispersal in slot order it has 2.3 million states.

## Losses

A simulation cannot show 1e-6, so the model is analytic. The undetected departures form an M/G/∞ queue, so their number is Poisson for any distribution of the detection delay.
A Markov chain gives the slots that they take, including several at once on a shared holder. A second chain gives the slots that lazy repair leaves missing.

A simulation of explicit holders, rotation and repair checks it at inflated rates. Losses of one document in a year:

| Holders | Departures an hour | Repair at | First model | Model | Simulation |
|---|---|---|---|---|---|
| 7 | 30% | 3 missing | 76.6 | 75.0 | 92.5 |
| 25 | 60% | 3 | 26.4 | 23.8 | 26.8 |
| 93 | 100% | 3 | 42.1 | 32.1 | 34.2 |
| 93 | 160% | 1 | 144 | 87.4 | 85.6 |
| 400 | 100% | 3 | 38.9 | 29.5 | 28.8 |

The first model let a missing slot depart again, which prolonged its absence. The error is the eighth power of a small one. The model is still a fifth too low with 7 holders,
probably because it ignores which classes share holders.

`go run ./benchmarks/durability`, for 8+8, 5% churn an hour, repair after 7 minutes at 3 missing slots, classes of at least 5 peers, and 5% of the handoffs outside their class:

| Peers | Annual loss: 0.1% permanent | 1% | All | A sixth destroyed: full stripes | One slot missing | Two |
|---|---|---|---|---|---|---|
| 12, with classes of 5 | 8.2e-05 | 1.3e-03 | 88% | 0.154% | 0.338% | 0.729% |
| 12, with [classes of 3](placement-classes.md) | 2.6e-06 | 1.5e-04 | 70% | 0.087% | 0.223% | 0.544% |
| 20 | 6.9e-09 | 1.0e-06 | 6.0% | 0.018% | 0.066% | 0.226% |
| 30 | 1.3e-11 | 7.6e-09 | 0.38% | 0.007% | 0.033% | 0.133% |
| 50 | 5.0e-15 | 7.0e-12 | 1.2e-04 | 0.005% | 0.024% | 0.109% |
| 100 | 1.5e-19 | 7.1e-16 | 6.2e-07 | 0.004% | 0.023% | 0.107% |
| 1,000 | 7.0e-25 | 5.4e-20 | 1.0e-07 | 0.019% | 0.066% | 0.221% |
| 12,000 | 3.9e-29 | 1.8e-22 | 7.9e-08 | 0.021% | 0.071% | 0.236% |

Each change by itself, as the annual loss if all departures are permanent:

| Change | 30 peers | 100 | 12,000 |
|---|---|---|---|
| None | 3.8e-03 | 6.2e-07 | 7.9e-08 |
| Repair at 2 missing slots | 6.6e-04 | 2.0e-08 | 1.4e-09 |
| Repair at 1 | 1.6e-04 | 8.7e-10 | 3.2e-11 |
| Classes of at least 2 peers | 2.8e-04 | 6.2e-07 | 7.9e-08 |
| No classes | 2.3e-02 | 2.1e-04 | 9.9e-08 |
| Mean delay of 13 minutes | 1.4e-02 | 1.1e-05 | 3.0e-06 |
| 25 minutes | 6.7e-02 | 2.8e-04 | 1.4e-04 |
| 60 minutes | 53% | 2.5e-02 | 1.8e-02 |

## Consequences

- **The detection delay matters most.** A loss of at most 1e-4 needs a mean below about 20 minutes, for parity objects too, although they rotate six times more slowly.
- Classes matter from about 30 to a few hundred peers. At 100 they gain a factor of 340, and at 12,000 nothing.
- Lazy repair costs a factor of 700 to 2,500 from 100 peers on, which the target permits. It also makes a raid up to 11 times as costly at 12,000 peers.
- Below about 20 peers, parity does not carry an archive through heavy permanent churn.
