# B362: a bump that was worked out from the clock ended 28 years ahead of it

**How it showed.** The guide of `e153f93` has operators give `--bump-revision` as the time in seconds, times a million, less the file's revision. On real replicas that began at
revision 2,699,100,486,830,481. The same recipe then failed for that cluster's backup, since it gave a negative number. A restore of the first file with no bump,
as the changelog invites, began at 1,799,400,328,312,385, so fencing tokens went back.

**Cause.** Two restores with one fixed bump must end apart, so a jump adds half the distance from the file's revision to the clock. This bump had covered the whole distance already.

| Option | Result |
|---|---|
| Add nothing once the clock has passed the bump's end | Not built. With a fixed bump, a restore just after that moment would end below one just before it. |
| Never go beyond the clock | Not built. A bump is the only remedy after a cluster whose clock was ahead. |
| Have `restore` drop a bump that the clock covers | Not built. Members that are restored at different moments could get different states. |
| Take a bump that ends on a whole second for a time of day | Chosen. It changes no other bump, but for one in a million that ends there by chance, and is then exact, as all once were. |

**Test.** `store.TestABumpToATimeOfDayDoesNotOvertakeLaterRestores`, which fails without the fix.
