# A truncated jar was deployed

**Found by** an independent tester. The new version lacked a context class.

**Cause.** `ZipInputStream` takes an incomplete header for the end, and never reads the central directory.

**Fix.** `JarFile` reads the jar. It does not verify checksums, so `JarReader` does.

**Test.** `ApplicationLoaderTest.rejectsAJarThatIsTruncatedAnywhere` and `rejectsAClassWithAWrongChecksum`.
