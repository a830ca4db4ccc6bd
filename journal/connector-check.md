# The connector, a first client, and the earlier bugs under rules 6

A model that had written none of the code made these three checks on real processes.

## The connector

Reading the code gave every find, and each was then shown on the unchanged program. Five of the six concern cancellations.

| Find | Consequence |
|---|---|
| [F510](bugs/F510-late-cancellation-hits-common-reference.md), [F511](bugs/F511-cancellation-ignores-trade-number.md) | A late sese.020 cancelled another trade. |
| [F512](bugs/F512-split-cancellation-never-completes.md) | The cancellation of a split trade never completed. |
| [F513](bugs/F513-long-id-blocks-fix-session.md) | One report blocked its FIX session. |
| [F514](bugs/F514-fix-cancellation-ignores-counterparty.md) | A cancellation's counterparty was not compared. |
| [F515](bugs/F515-connector-ignores-business-date.md) | Same-day settlement followed the UTC date. |

Random faults found nothing. In three runs, both parties sent 130,000 sese.023 with 130 cancellations and cut files, while connectors and member nodes were killed 8 to 19 times.
Each remaining trade settled once, and had one message id for its sese.025.

Two limits were kept, and are now in the manual. Messages apply in order, so a trade that a quota defers delays those after it. And a report that repeats a cancelled trade gets a positive AR:
every match is a duplicate, so telling the two apart would cost a look-up for each.

## A client from the member API's page

The client submitted, matched, held, released, cancelled, read events and verified a statement. It worked at its first run, but only by guessing. The page did not give:

- the unit of an amount;
- the actions and fields of a hold, release, cancellation or withdrawal;
- `results`, or which options are query parameters;
- how to wait for events, to page a list, or to get the CSV statement;
- `trade_accepted`, without which no `settled` event can be booked, since that has only numbers.

It now does, and is shorter: the sentences that other pages repeat are gone.

## The reproductions of earlier bugs

182 scripts reproduce the bugs of 0.5.0 and 0.6.0. At `3289b6b7`, 167 passed unchanged.

| Others | Cause |
|---|---|
| K7, F323, F336 | Known issues at that commit. |
| F44 | Intended. An older sale rolls behind a newer one to the same buyer, who could pay for it only without the newer. Rule 4 tests the buyer's remaining cover, and the manual now says so. |
| F30, F366 | A member's call needs `kairn-rules`, and `value_date` is an unknown column. |
| K36, K37, F42, F66, F72: nine scripts | They start on 0.4.0. Six pass by way of 0.6.0. Three need a deposit of this release before rules 4, which it refuses. |

A pass was not always evidence. Six scripts of malformed CSV passed only because their files have an unknown column, which refuses any file now. Three of them failed without their triggers, and
the logs showed the others. With that column declared, all six pass for the right reason.
