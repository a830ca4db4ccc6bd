# F512: the cancellation of a split trade got no final sese.027

Status: fixed

A model that had not written the connector found it before a release.

**Symptom.** Both children were cancelled, but the sese.020 stayed accepted. Its repeat was denied with `DPRG`.

**Cause.** The request was stored under the parent's number, which gets no final event. A failed repeat was explained from the parent's status, `split`.

**Fix.** Each pending child takes the request. A repeat gets the outcome of the children.

**Test.** `iso20022::cancellation_of_a_split_trade_completes_for_each_child`.
