# F76: stale or wrong states on the pages

Status: fixed

A model testing the pages found these. The browser tests are in `tests/test_outages.py`.

| what showed | cause | fix | test |
|---|---|---|---|
| In a pause, the "suspended" badge did not change | It was read only when a batch settled | Every refresh has the suspended members | `test_pages_stay_current_during_a_pause` |
| In a pause, a batch "is due at" a past time | The text ignored the pause | "closes once settlement resumes", or "was due at" | the same |
| Two spaces in a trade id showed as one | CSS collapsed them | `white-space: pre` | the same |
| A restarted replica gave a later start for a default | It knew only the batches since its snapshot | The console reads up to 512 earlier reports from history, once | `test_start_of_a_default_survives_a_restart_of_the_replica` |
| "No majority: replica 1 reaches 3 of 5" | The count included replicas that were rejoining | The message says how many cannot vote yet | `test_no_majority_names_the_replicas_that_cannot_vote_yet` |
| A hidden tab's title dropped its outage | Its timer cleared the problems | A hidden tab refreshes every 10 s | `test_title_of_a_hidden_tab_follows_an_outage` |
| A suspended gateway stayed green for 15 s | Its last status lasted as long as its link | A status expires after 4 s | `status_of_a_silent_gateway_expires_while_its_link_is_open` |

**Cost.** The reads of history at a start, and one request per hidden tab every 10 s. After a restart, a default of more than 512 batches still starts at the oldest of those.
