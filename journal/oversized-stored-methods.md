# Oversized methods of stored applications: the outliner goes, the stubs stay

Supersedes the third form of [the bug](bugs/stored-application-does-not-load.md).

Two mechanisms served applications that an earlier release loaded, and whose methods exceed 64 KiB with today's hooks.

**`TimeCallOutliner` is deleted** (57 lines removed, 2 added). It moved the `java.time` calls of an oversized method into bridge methods, and
helped no other kind of hook. By that entry's measurements, an enum now loads with 992 constants that call `ZonedDateTime.of` instead of 2,112,
or 2,496 that call `ZoneId.of` instead of 2,976. A larger one gets the load error of any oversized method.

**`DeclarationStubs` and `EnumStub` stay** (232 lines). They look like code for old programs, but they migrate stored data. A deployment reads the running
application's declarations, to complete a descriptor of formats 1 to 3 and to compare parameter orders. Without the stubs, a cluster whose stored jar
no longer loads refuses every event and also the deployment of the corrected jar. Its backups hold the same jar, so its data would be stranded.

| replacement | why not |
| --- | --- |
| Trust the stored descriptor alone | Format 1 has no methods, so a renamed method's pending timers would become dead letters unconfirmed |
| Deploy without a check, after a confirmation | A changed field type would then misread stored values |
| Require the fix before the upgrade | A backup cannot be fixed, and an upgraded directory cannot go back |

Deleting the outliner, and [hooking more comparisons](lost-identity.md#cost), both make such jars more likely.
