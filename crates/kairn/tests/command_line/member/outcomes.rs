//! A command whose write may have applied exits with 3, whatever fails afterwards.

use std::{
    fs::File,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    thread,
};

use kairn_member::MemberConfig;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::*;

const NOT_ACTIVE_RESPONSE: &[u8] = b"HTTP/1.1 409 Conflict\r\ncontent-length: 0\r\n\r\n";

/// Starts a proxy of the buyer's API, and returns the options that select it. The connection of each
/// request that starts with `prefix`, except the first `skipped_count`, goes to the receiver instead
/// of the node.
fn start_proxy(
    workspace: &Workspace,
    prefix: &'static str,
    skipped_count: usize,
) -> (String, mpsc::Receiver<TcpStream>) {
    let config_path = workspace.get_path(&format!("network/members/{BUYER}/member.toml"));
    let api = MemberConfig::load(&config_path).unwrap().api.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, token_file) = (listener.local_addr().unwrap(), api.token_file.display());
    let options = format!("--url http://{address} --token-file {token_file}");
    let ((sender, receiver), match_count) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
    let relay_connection = move |mut client: TcpStream| -> io::Result<()> {
        let mut node = TcpStream::connect(api.listen_address)?;
        let (mut responses, mut destination) = (node.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut responses, &mut destination));
        let mut buffer = [0; 1 << 16];
        while let length @ 1.. = client.read(&mut buffer)? {
            if buffer[..length].starts_with(prefix.as_bytes())
                && match_count.fetch_add(1, Ordering::SeqCst) >= skipped_count
            {
                return sender.send(client).map_err(io::Error::other);
            }
            node.write_all(&buffer[..length])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay_connection = relay_connection.clone();
            thread::spawn(move || relay_connection(client));
        }
    });
    (options, receiver)
}

#[test]
fn unwritable_output_gives_an_unknown_outcome_only_after_a_write() {
    let workspace = Workspace::start_trading_network("");
    for (arguments, exit_code, expected) in [
        (format!("withdraw EUR 1 --idempotency-key w1 --as {BUYER}"), 3, "--idempotency-key w1"),
        (format!("funding stop --as {BUYER}"), 3, "the same arguments"),
        (format!("deposit {BUYER} EUR 1"), 3, "--sequence"),
        (format!("operator suspend {SELLER}"), 3, "the same arguments"),
        ("key rotate --as auditor".to_owned(), 3, "the same arguments"),
        (format!("balances --as {BUYER}"), 1, "No space"),
        ("operator revoke-auditor 7".to_owned(), 1, "rejected"),
    ] {
        let mut command = workspace.create_command(&format!("{arguments} --json"));
        let output = command.stdout(File::create("/dev/full").unwrap()).output().unwrap();
        let error: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(exit_code), "{arguments}: {error}");
        assert_eq!(error["is_outcome_unknown"], exit_code == 3, "{arguments}: {error}");
        assert!(error["error"].as_str().unwrap().contains(expected), "{arguments}: {error}");
    }
}

#[test]
fn a_lost_response_or_a_signal_gives_an_unknown_outcome() {
    let workspace = Workspace::start_trading_network("");
    for (arguments, prefix) in [
        ("funding stop", "PUT /v1/funding"),
        ("rotate-key", "POST /v1/key-rotation"),
        ("agreements SELLFRPP revoked", "GET /v1/agreements"),
    ] {
        for is_signalled in [false, true] {
            let (options, connections) = start_proxy(&workspace, prefix, 0);
            let mut command = workspace.create_command(&format!("{arguments} {options}"));
            let process = command.stderr(Stdio::piped()).spawn().unwrap();
            let connection = connections.recv().unwrap();
            match is_signalled {
                true => kill_process(Pid::from_child(&process), Signal::TERM).unwrap(),
                false => connection.shutdown(Shutdown::Both).unwrap(),
            }
            let output = process.wait_with_output().unwrap();
            assert_eq!(output.status.code(), Some(3), "{arguments}: {output:?}");
        }
    }
}

#[test]
fn a_refusal_after_a_part_of_a_file_gives_an_unknown_outcome() {
    let workspace = Workspace::start_trading_network("");
    let rows: String = (0..50_001)
        .map(|index| format!("T{index},{BUYER},{SELLER},{ISIN},1,1,{}\n", workspace.trade_date))
        .collect();
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{rows}"));
    let (options, connections) = start_proxy(&workspace, "POST /v1/trades", 1);
    thread::spawn(move || connections.recv().unwrap().write_all(NOT_ACTIVE_RESPONSE));
    workspace.expect_error(&format!("submit trades.csv {options}"), 3, "409");
}
