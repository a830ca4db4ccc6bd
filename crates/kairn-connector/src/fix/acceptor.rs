//! The listener, which authenticates each connection and passes it to its session's driver.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use kairn_api::{
    ConnectionTable, Slot, bind_tcp_listener, get_descriptor_limit, serve_connections,
};
use kairn_http::{Token, load_tls_acceptor};
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::{
    FixConfig,
    codec::{Message, measure_frame},
    driver::{Driver, NewConnection, Stream},
};
use crate::channel::ChannelContext;

/// Covers the TLS handshake and the Logon.
const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 512;

struct Peer {
    comp_id: String,
    password: Option<Token>,
    connections: mpsc::Sender<NewConnection>,
}

struct Acceptor {
    comp_id: String,
    tls: Option<TlsAcceptor>,
    peers: Vec<Peer>,
}

/// Serves the sessions of `config`, one for each of `contexts`, until `shutdown` or a disk error.
pub async fn run_acceptor(
    config: FixConfig,
    contexts: Vec<ChannelContext>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let tls = config.tls.as_ref().map(load_tls_acceptor).transpose();
    let tls = tls.context("cannot load fix.tls.certificate_file and fix.tls.key_file")?;
    let address = config.listen_address;
    let listener = bind_tcp_listener(address)
        .with_context(|| format!("cannot listen on {address} (fix.listen_address)"))?;
    let (mut peers, mut drivers) = (Vec::new(), JoinSet::new());
    for (session, context) in config.sessions.into_iter().zip(contexts) {
        let password = (session.password_file.as_ref())
            .map(|path| Token::load_or_create(path, &context.environment))
            .transpose()?;
        let (connections, receiver) = mpsc::channel(1);
        peers.push(Peer { comp_id: session.comp_id.clone(), password, connections });
        let driver = Driver::open(&config.comp_id, session, context)?;
        drivers.spawn(driver.run(receiver, shutdown.clone()));
    }
    tracing::info!(%address, "the FIX acceptor listens");
    let spare_count = (get_descriptor_limit() / 4).min(MAX_UNAUTHENTICATED_CONNECTIONS);
    let table = ConnectionTable::new(peers.len() + spare_count, Arc::new(|_: &usize| true));
    let acceptor = Arc::new(Acceptor { comp_id: config.comp_id, tls, peers });
    let serve = serve_connections(listener, table, |stream, slot| {
        let acceptor = acceptor.clone();
        async move { Ok(acceptor.serve_connection(stream, slot).await?) }
    });
    let join_drivers = async {
        while let Some(result) = drivers.join_next().await {
            result??;
        }
        Ok(())
    };
    tokio::select! {
        () = serve => Ok(()),
        result = join_drivers => result,
    }
}

impl Acceptor {
    async fn serve_connection(&self, stream: TcpStream, slot: Slot<usize>) -> anyhow::Result<()> {
        let address = stream.peer_addr()?;
        stream.set_nodelay(true)?;
        let (stream, input, logon_length) =
            timeout(LOGON_TIMEOUT, self.read_logon(stream)).await??;
        // A refusal sends nothing: a Logout would use a sequence number of the session.
        let peer_index = self
            .authenticate(&Message::parse(&input[..logon_length]))
            .inspect_err(|error| tracing::warn!(%address, %error, "refusing a FIX connection"))?;
        slot.set_key(peer_index);
        let (lifetime, closed) = oneshot::channel();
        let connection = NewConnection { stream, input, logon_length, lifetime };
        if self.peers[peer_index].connections.send(connection).await.is_ok() {
            _ = closed.await;
        }
        Ok(())
    }

    /// Returns the stream, the bytes read from it, and the length of their first message.
    async fn read_logon(&self, stream: TcpStream) -> anyhow::Result<(Stream, BytesMut, usize)> {
        let mut stream: Stream = match &self.tls {
            Some(tls) => Box::new(tls.accept(stream).await?),
            None => Box::new(stream),
        };
        let mut input = BytesMut::with_capacity(1024);
        loop {
            if let Some(length) = measure_frame(&input)? {
                return Ok((stream, input, length));
            }
            ensure!(stream.read_buf(&mut input).await? > 0, "the peer closed before its Logon");
        }
    }

    /// Returns the index of the peer that sent `logon`.
    fn authenticate(&self, logon: &Message) -> anyhow::Result<usize> {
        ensure!(logon.get_type() == b"A", "the first message is not a Logon");
        let get_text = |tag| String::from_utf8_lossy(logon.find_value(tag).unwrap_or_default());
        ensure!(get_text(56) == self.comp_id, "TargetCompID (56) is not {}", self.comp_id);
        let Some(index) = self.peers.iter().position(|peer| peer.comp_id == get_text(49)) else {
            bail!("no session has SenderCompID (49) {:?}", crate::truncate_text(&get_text(49)));
        };
        let Peer { comp_id, password, .. } = &self.peers[index];
        let is_authentic = password.is_none_or(|password| password.matches(&get_text(554)));
        ensure!(is_authentic, "Password (554) is not that of session {comp_id}");
        Ok(index)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use kairn_api::save_secret;
    use kairn_http::{CertificateTrust, TlsConfig, create_client_tls_config};
    use kairn_member_api::ApiClient;
    use kairn_platform::Environment;
    use tokio::io::AsyncWriteExt;
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::fix::{SessionConfig, codec::encode_message};

    const PASSWORD: &str = "0123456789abcdef0123456789abcdef";

    /// Returns the next message as text, or nothing if the acceptor has closed the connection.
    async fn read_message(stream: &mut Stream) -> String {
        let mut input = Vec::new();
        while measure_frame(&input) == Ok(None)
            && let Ok(byte) = stream.read_u8().await
        {
            input.push(byte);
        }
        String::from_utf8_lossy(&input).replace('\x01', "|")
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn only_an_authenticated_logon_over_tls_changes_the_session() {
        let directory = tempfile::tempdir().unwrap();
        let [certificate_file, key_file, password_file, data_directory] =
            ["fix.crt", "fix.key", "password", "data"].map(|name| directory.path().join(name));
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        std::fs::write(&certificate_file, certified.cert.pem()).unwrap();
        save_secret(&key_file, &certified.signing_key.serialize_pem()).unwrap();
        save_secret(&password_file, PASSWORD).unwrap();
        let bind_port = || TcpListener::bind("127.0.0.1:0").unwrap();
        let (idle_node, address) = (bind_port(), bind_port().local_addr().unwrap());
        let (comp_id, password_file) = ("DESK".to_owned(), Some(password_file));
        let config = FixConfig {
            listen_address: address,
            comp_id: "KAIRN".to_owned(),
            tls: Some(TlsConfig { certificate_file, key_file }),
            sessions: vec![SessionConfig { comp_id, password_file, ignored_tags: Vec::new() }],
        };
        let node_url = format!("http://{}", idle_node.local_addr().unwrap());
        let context = ChannelContext {
            client: ApiClient::new(&node_url, "token", None).unwrap(),
            bic: "BANKDEFF".to_owned(),
            currency: "EUR".to_owned(),
            accounts: Vec::new(),
            environment: Environment::from_system(),
            business_date: Arc::default(),
            data_directory,
            metrics: Arc::default(),
        };
        let shutdown = CancellationToken::new();
        let acceptor = tokio::spawn(run_acceptor(config, vec![context], shutdown.clone()));
        let pem = certified.cert.pem();
        let tls = create_client_tls_config(pem.as_bytes(), CertificateTrust::Pinned).unwrap();
        let tls = TlsConnector::from(Arc::new(tls));
        let send_logon = async |fields: &str| {
            let stream = loop {
                match TcpStream::connect(address).await {
                    Ok(stream) => break stream,
                    Err(error) => assert!(!acceptor.is_finished(), "{error}"),
                }
            };
            let name = "localhost".try_into().unwrap();
            let mut stream: Stream = Box::new(tls.connect(name, stream).await.unwrap());
            let logon = format!("35=A|{fields}|34=1|52=20270108-09:30:00|98=0|108=3000");
            stream.write_all(&encode_message(logon)).await.unwrap();
            (read_message(&mut stream).await, stream)
        };

        for fields in [
            "49=DESK|56=KAIRN|141=Y".to_owned(),
            "49=DESK|56=KAIRN|554=wrong".to_owned(),
            format!("49=OTHER|56=KAIRN|554={PASSWORD}"),
            format!("49=DESK|56=OTHER|554={PASSWORD}"),
        ] {
            assert_eq!(send_logon(&fields).await.0, "", "{fields}");
        }
        let (response, mut stream) = send_logon(&format!("49=DESK|56=KAIRN|554={PASSWORD}")).await;
        assert!(response.contains("|35=A|49=KAIRN|56=DESK|34=1|"), "{response}");
        let second_logon = format!("49=DESK|56=KAIRN|554={PASSWORD}|141=Y");
        assert_eq!(send_logon(&second_logon).await.0, "");
        shutdown.cancel();
        assert!(read_message(&mut stream).await.contains("|35=5|49=KAIRN|56=DESK|34=2|"));
        drop(stream);
        acceptor.await.unwrap().unwrap();
    }
}
