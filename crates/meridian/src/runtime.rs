//! Lets a command, which is synchronous, call the asynchronous client.

/// Runs a command's asynchronous calls to the cluster, and returns their result.
pub fn block_on<T>(calls: impl Future<Output = T>) -> std::io::Result<T> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let answer = runtime.block_on(calls);
    // A DNS lookup may still be blocked. Its result is no longer needed, so do not wait for it.
    runtime.shutdown_background();
    Ok(answer)
}
