//! The task that splits off the deliverable part of failed sales, after each batch.

use std::sync::Arc;

use kairn_protocol::{Command, limits::MAX_COMMAND_ITEMS};

use crate::{MemberError, context::Context};

pub async fn split_deliverable_parts(context: Arc<Context>) -> Result<(), MemberError> {
    loop {
        context.wait_until_acting().await;
        let books = context.books.read().await;
        // The opening's batch first tries the children that the last cut-off left.
        let is_open = !books.is_network_closed()
            && books.checkpoint().get_business_day().is_none_or(|day| day.stays_open());
        let (settled_batch, snapshot) =
            (books.settled_batch(), is_open.then(|| books.take_snapshot()));
        drop(books);
        if let Some(snapshot) = snapshot {
            let scan = move || snapshot.list_deliverable_splits();
            for requests in
                context.disk.environment.run_blocking(scan).await.chunks(MAX_COMMAND_ITEMS)
            {
                context.send_policy_command(Command::SplitTrades(requests.to_vec()), None).await?;
                // The next scan must count the children against the balance.
                context.wait_for_books().await?;
            }
        }
        context.wait_for_progress(|progress| progress.settled_batch > settled_batch).await;
    }
}
