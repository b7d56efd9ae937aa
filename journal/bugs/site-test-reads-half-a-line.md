# The site's test read half of a line

**Found by** CI on a busy machine: all cases of `RegistrationSiteIT` opened the address `http://`.

**Cause.** `printf` writes a line in parts, and the test waited only for its first words.

**Fix.** The test waits for the end of the line. Its assertions are unchanged.
