# F515: the connector compared a same-day settlement date with the UTC date

Status: fixed

A model that had not written the connector found it before a release.

**Symptom.** If a business date opened before midnight (UTC), each message that was to settle on its trade date was rejected until midnight. If one stayed open after midnight, such a message for the next date was accepted as due at once.

**Cause.** A settlement date that equals the trade date is omitted, so the connector must check it. It used its own clock, and `kairn submit` the business date.

**Fix.** Both use the business date of the node's status. While the network is closed, or without a calendar, a later UTC date counts too.

**Test.** `iso20022::connector_takes_a_trade_that_settles_on_the_open_business_date`.
