# Which cluster, which node, which history

Release 7e05279 trusted three things that an operator can get wrong: that an empty directory means a new cluster, that
a directory belongs to whoever opens it, and that the members given up by `recover` stay away. Each was reproduced on real processes.

| mistake | result in 7e05279 |
| --- | --- |
| one start with another `--address` | the node found its replicas unassigned, and deleted them |
| a replacement without `--seeds` | it founded a second cluster; 3 of 6 backups saved that one |
| a cluster founded again under an open client | 8 of 18 writes committed on the new cluster |
| directories deleted under running nodes | 1,300 writes were acknowledged into unlinked files |
| lost members return while the survivor restarts | they acknowledged a write that vanished |

A first assumption was that released clusters need to be given an id. They have one: the map always had it, and
only nodes compared it. So the upgrade agrees on nothing new.

## Founding

- *Keep founding automatic on loopback, or with `--initial-nodes 1`.* Rejected: that is exactly the replacement without seeds.
- *A flag such as `--found` on the node.* Rejected: flags end up in a supervisor's unit file, which is what runs on an unmounted volume.
- *A command that grants permission for some seconds.* A refused command would leave a permission behind.
- **Chosen:** a command that founds at once or not at all, and that refuses a descriptor which has an id. So even a boot
  script that repeats `found` cannot replace a cluster.

## The id in requests

A tag on each request costs 8 bytes and a comparison. An id in the handshake costs nothing per request, but has a gap: a
client can connect to a node that has no cluster yet, and stay connected while another cluster is founded. So each end, when it first
learns its id, closes the client connections whose handshake did not state that id. The id in probes alone was also considered, since
requests follow a probe by at most 500 ms; that is an argument from timing, and it does not cover administrative commands.

A pin in memory does nothing for a nightly `backup`, which is a new process each time. Commands therefore write the id to the
descriptor. The client library does not, since an application does not expect a library to rewrite its configuration.

## The directory's owner

A separate identity file would need its own checksum and second copy, or one flipped bit would lock a node out. The two map files have both, are
written before any replica, and already name the cluster, so they name the node too, and the number of loops. Without an owner (format 1, or both files damaged),
the address must fit the replicas. Equality with the map's assignment is too strict, because a crash can fall between a map and the
log records that follow it; a replica also fits if one of its memberships lists the address. In a cluster of three, all nodes fit all directories. That
is harmless, since the boot marker then proves nothing and the replicas are verified against each other.

## A directory that disappears

| check | misses, or wrongly reports |
| --- | --- |
| inode of the directory or the lock file | misses `cp` over the files |
| modification time | misses `cp -a`; reports `touch` |
| change time | reports `chown -R`, which configuration tools run on all nodes at once |
| reading the lock file | closing any descriptor of it releases the POSIX lock |
| **a counter written and read back by path, every 250 ms** | misses only a copy younger than 250 ms |

In one run with three directories moved under a writing client, the last acknowledgment came 43 ms later.
A check before each acknowledgment would close the remaining 250 ms, at the cost of a path lookup per sync. It would save nothing that matters: a deletion also
takes every write before it.

## Lost members

`recover` used to add 1,000 to the term. That deposes the old members, but they keep a log that contradicts committed entries. A counter in the map alone
is not enough, since the metadata group is often the one being recovered. A counter in every message costs bytes. The high half of the term is
already in every message, log and leader reply. It is taken from the clock, so that a second recovery from a replica that missed the first still orders after it.

- The survivor sends nothing until its new term is durable. Otherwise its peers discard their data, it loses power, and their higher term makes it discard the last copy.
- Only nodes make a replica discard data. A client's query could carry the generation too, but a client must not be able to empty a shard.
- The lost members can commit maps with higher versions than the survivor's, so a recovered metadata group moves the version's high half as well.
- A client that was idle throughout, and already presumed the survivor to lead, was served without ever seeing a term. So a probe after a lapse of contact also asks for a later generation.
- The first test of divergent logs failed because no divergence arose: packets of the crashed survivor were still in flight, and told the restarted members.

What remains cannot be fixed: lost members that reach no informed node will serve an uninformed client.

## Changing an address

Addresses are in votes, memberships, log entries and maps.

- *A permanent node id with a separate address.* The cleanest, but `status`, `drain` and every log would show released nodes under stale names.
- *A table of former addresses, applied whenever a membership is decoded.* It stays in replication for good, and forbids reusing an address.
- *Rewrite in place.* Atomic only as one frame, which would hold the whole log in memory.
- **Chosen:** an offline copy with the addresses replaced. The new cluster id is a hash of the old one and the changes. Nodes that got the same changes
  agree on it without talking, and any other node is foreign. With the old id, a node that was left out could send a map that lacks the new addresses, and the others would delete their replicas.

## Nodes that clients cannot reach

Nodes dial out, and a connection carries both directions, so a node with a wrong certificate, a wrong client token or a new IP address still led shards.
The certificate is checked by a TLS handshake in memory, which is the client's own check and not a second implementation of it. The node handshake is keyed with all three tokens.
The JVM's DNS cache cannot be bypassed, and its lifetime is a global setting that is read once, so the map carries each node's IP address.

A wrong `--listen` or a firewall has the same effect. A node that dials its own address cannot tell, since NAT may not route that, and exiting would break a
deployment whose DNS lists only ready nodes. So peers probe each new process once, and a leader that no other replica can dial hands over. A firewall that only
the clients are behind is still not detected: that needs clients' reports, which a single bad client could use to move leaders.
