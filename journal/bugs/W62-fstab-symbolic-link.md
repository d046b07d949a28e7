# W62: a store was created under an absent mount that `/etc/fstab` named through a symbolic link

**Found by** an independent model tester of the operator's tools. The new store filled the file system below, with health ok.

**Cause.** The resolved data directory was compared with unresolved entries.

**Fix.** An entry is also resolved if its last component is one of the data directory's, as configured or resolved. No cost.

**Limit.** Resolving every entry would block on any unrelated mount that hangs. So an entry that is itself a link with another name
is recognized only if `data_directory` uses that link too.

**Test.** `MountsTest.ResolvesSymbolicLinksInAListedMountPoint`.

**Second fix.** A `data_directory` that was a dangling link into the absent mount was not recognized, because `weakly_canonical()`
does not follow such a link (`FollowsADanglingSymbolicLinkIntoAnAbsentMount`).
