# The transfer between strangers

## Problem

Among 12,000 peers with documents of 200 KB, a batch of 2 MiB had ten documents, and nearly every transfer went to a peer and a leader that the sender had never met.
No benchmark had that: 100 local peers stay connected, and a batch of 4 KiB objects has hundreds.

## The scenario

`custody bench --scenario sparse` runs 300 peers in 128 groups with a 90 s epoch, 5.5 handoffs and 0.25 reads a second each.
It scales the size of a batch by 4 KiB over 200 KB, and makes an offer, stream or group request dial again after 2 idle seconds, unless the holder retains that connection.
It leaves out the cost of the bytes. It overstates the witnesses' periodic work, because a peer has 2.1 seats instead of 0.6.
