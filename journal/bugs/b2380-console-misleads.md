# B2380 to B2383: the console misled an operator

**Who found them.** An independent look at the console and the demo in a browser.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| B2380 | Under a NOSPACE alarm every card was a green "healthy". | A card ignored its member's troubles. | It says "in trouble". |
| B2381 | After a change of password the page said that the console had stopped answering, and tried the old password three times a second. | The browser held each request to ask for a password, until the page gave it up. | The page's own requests get no challenge. It says that the login is no longer accepted, and stops asking. |
| B2381 | A URL with a user and a password gave the same message. | `fetch` refuses a URL that has them. | They are left out, and the browser sends them itself. |
| B2382 | With every replica of the demo killed, a reloaded page had no Heal button. | Cards came only from a replica's report. | The demo names its replicas itself. |
| B2383 | A long slow spell could bear an earlier one's label. | Labels were placed in the order of time, and one that would overlap was left out. | The widest band is labelled first. |
| B2383 | A restarted follower's timeline had an election that never happened. | The first leader that a console saw counted as newly elected. | It is a note, and waits until the replica has caught up. |

**Not changed.** After four swaps the demo makes none for an hour. That is [the budget](../../docs/standbys.md) of any cluster, and it is a replicated rule.

**Cost.** None.

**Tests.** `operator.TestAnAlarmAndAChangedPasswordInABrowser`, `operator.TestADeadDemoAndALongSlowSpellInABrowser` and `console.TestARestartedFollowerShowsNoElection`.
