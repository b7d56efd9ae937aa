# A failed `stat` passed for an absent file

**Found by** an independent tester, who made `stat` fail with EIO during one start of all three nodes. They became ready, and 100 acknowledged rows were gone
after the next start.

**Cause.** `Files.isRegularFile` and `Files.exists` return false on any error. The data directory looked empty, so the log filled its existing segments with zeros.
The same calls decided whether a directory had a format file, further loops or a map, whether a local cluster existed, and whether to create new tokens.

**Fix.** A listing includes every entry that is not known to be a directory, so the read that follows reports the error. `PrivateFiles.isPresent` replaces
`Files.exists` wherever absence leads to a write. It throws on anything but "no such file".

**Cost.** None.

**Test.** `DataDirectoryTest.fileWhoseAttributesCannotBeReadIsNotAbsent`.
