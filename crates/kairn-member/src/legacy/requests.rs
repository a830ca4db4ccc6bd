//! Answers the repeat of an idempotency key from before rules 4, which the ledger does not know.

use kairn_protocol::{Receipt, RequestKey};

use crate::{Books, MemberError, context::Context};

/// Returns the result of `key` if the stream recorded it before rules 4. It waits until the books
/// have read that part of the stream.
pub async fn find_result(
    context: &Context,
    key: RequestKey,
) -> Option<Result<Receipt, MemberError>> {
    loop {
        let mut progress = context.progress.subscribe();
        let find_request = move |books: &Books| {
            books.has_ledger_request_keys().then(|| books.find_early_request(key).cloned())
        };
        if let Some(first) = context.look_up_trades(1, find_request).await {
            return first.map(|first| match first.key == key {
                true => Ok(first.result?),
                false => Err(MemberError::IdempotencyKeyReused),
            });
        }
        progress.changed().await.expect("the context holds the sender");
    }
}
