# `export` overwrote the catalog

**Found by** an independent tester, who replaced `import` by `export` in the last command. Four catalog files were replaced, with exit 0.

**Cause.** Every output was opened with truncation. `generate` could replace a real catalog, `replay --history` a trace, and a failed export left old and new files mixed.

**Fix.** `StagedOutput` replaces a file only if it starts like that command's output, and `generate`, whose output looks like a user's, replaces nothing. Files are written under
temporary names, synced, and renamed after the earlier ones are deleted.

A tester of the fix added a column of notes to an export, which still started like one. The whole header must now match.

**Cost.** `generate` needs a new directory each time. `--history` cannot name a pipe or a device. A killed command leaves a `.partial-*` directory.

**Tests.** `ImportExportTest.exportReplacesOnlyAnEarlierExport` and `failedExportKeepsTheEarlierOne`; `OutputFilesTest`.
