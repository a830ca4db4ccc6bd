//! Answers the repeat of an idempotency key from before rules 4, which the ledger does not know.

use kairn_protocol::{Receipt, RequestKey};

use crate::{MemberError, context::Context};

/// Returns the result of `key` if the stream recorded it before rules 4. It waits until the books
/// have read that part of the stream.
pub async fn find_result(
    context: &Context,
    key: RequestKey,
) -> Option<Result<Receipt, MemberError>> {
    loop {
        let mut progress = context.progress.subscribe();
        let books = context.books.read().await;
        if books.has_ledger_request_keys() {
            return books.find_early_request(key).map(|first| match first.key == key {
                true => Ok(first.result.clone()?),
                false => Err(MemberError::IdempotencyKeyReused),
            });
        }
        drop(books);
        progress.changed().await.expect("the context holds the sender");
    }
}
