# Reaching the archive after every contact has left

A client that stayed idle while its seven bootstrap peers were replaced could not read from the healthy archive, and its error advised checking the network.
No rule can help a client that has no live address, so there are two parts: a way out, and an address that stays alive.

**The way out.** `custody renew FILE` already replaced a profile's contacts, and the error now names it. That did not suffice, because the administrator's profile
goes stale in the same way, and an offline renewal keeps the old contacts. `renew --contact` takes any running peer, whose ID the CA key can discover.

**The address.** A contact could always have a host name. But a handshake must name the peer's ID, so the name was useless once its peer had been replaced.

| Option | Result |
|---|---|
| Pin the ID of an operator's peer | Fails when that peer's disk is lost, which is when the name is needed. |
| Every peer answers a handshake without an ID | Anyone who has had credentials could find every volunteer by scanning. |
| Every peer that advertises a host name does | The same, for each volunteer with dynamic DNS, who has not chosen it. |
| Give clients a discovery token | The authority signs each ClientHello, so none can be issued in advance. |
| **A peer opts in with `stable_contact`** | Chosen. It answers only a probe, and the caller then addresses the ID in its certificate. |

A client asks the stable contacts only after its first comparison has failed, or while it has had no view for 2 s, so they do not see every command.
A peer asks them once at each start. They count towards the 32 addresses of an invitation, and `leave` erases them.

The list is a new key of the profile, which earlier releases refuse by name. It is written only when it is set.
