# One result for every node's time zone rules

## Problem

Each node took its rules from its own JDK. Until tzdata 2025a, 10:00 on a July day in Asunción was 14:00 UTC, and afterwards it is
13:00. During a JDK update, the result of an event depended on the node that ran it. Stored times already kept their offsets.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Ship one database in Tenure's jar | New rules would need a release of Tenure |
| Store the rules, and install a dynamic `ZoneRulesProvider` | No event is refused, but it needs a JVM flag, its own parser of the JDK's database, and cannot add a zone to a running JVM |
| Store the rules, and rebuild each `ZoneId` operand with them | Parsers resolve zones inside the JDK, so a missed call is a silent difference |
| Record one version, and refuse every named zone on a node with another | Most JDK updates have new rules for some zone, and would stop applications that use none of those |
| **Record a digest of each zone, and refuse the zones that differ** | |

The digests are part of the version's history, which every run already reads through the version unit. So the check adds no claim, and a
change of rules is serialized like a deployment. A node computes the different zones once, when it loads the version.

The rules are recorded when a run first needs them, not at founding. That one path also covers clusters and backups of format 1, and an application
without named zones never loads the database. The price is one wait of up to a second, the interval at which a node looks for that need.

The rewriter fails closed: each operand and result of a `java.time` call that can have a zone counts as a use, unless the call only reads fields.
`ZoneId.of` depends only on the zone's existence. Otherwise a constant `ZoneId` would count as a use by a static initializer, which refuses every event.

HTTP parsed `10:00-04:00[America/Asuncion]` with the rules of whichever node received it, and moved the local time if the offset did not fit. That is 400.

## Evidence

`TimeZoneRulesIT` restarts three nodes with another offset for one zone. That zone is refused, another is served, the stored time is found, and after
`deploy` the new offset applies. `ZoneRulesTest` has fifteen ways to reach the rules from inside a `catch (Throwable)`.

Unicode tables and locale formats need no such check while the launcher accepts only JDK 25. Its currencies do change in updates,
so the same record has a digest of each currency and of each country's currency (`CurrencyDataTest`, and the real nodes of `TimeZoneRulesIT`).
Decoding is not checked: a stored zone or currency that an older JDK lacks rejects the events that read it there.

That test once found `status --check` passing after a refusal. An event and the periodic load had both loaded the version, and the later
replaced the check that had recorded the refusal. Concurrent loads share the first result.
