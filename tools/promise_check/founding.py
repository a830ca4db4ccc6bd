"""Founds a network as docs/cli.md describes, without `kairn init` and its test harness."""

import re
import shutil
from collections.abc import Callable
from pathlib import Path

from .network import RoutedNetwork, get_node_id
from .record import BATCH_INTERVAL_MS, CURRENCY, MemberSettings

DEALER, BROKER, MATCHING_MEMBER = "DEALDEFF", "BROKDEFF", "MTCHDEFF"
DAILY_LIMIT_MEMBER, STANDING_CAP_MEMBER = "DAYLDEFF", "CAPSDEFF"
LOW_BALANCE_MEMBER, STOPPING_MEMBER = "LOWBDEFF", "STOPDEFF"
# They trade only with each other, and their standbys take over by themselves. The seller's is linked.
MARKET_MEMBERS = MARKET_SELLER, MARKET_BUYER = "MKTSDEFF", "MKTBDEFF"
ORDINARY_MEMBERS = {
    DEALER: MemberSettings(),
    BROKER: MemberSettings(),
    MATCHING_MEMBER: MemberSettings(requires_match=True),
    DAILY_LIMIT_MEMBER: MemberSettings(
        daily_cash_limit=20_000_000, unrelated_member=STANDING_CAP_MEMBER
    ),
    STANDING_CAP_MEMBER: MemberSettings(batch_cash_limit=None, unrelated_member=DAILY_LIMIT_MEMBER),
    LOW_BALANCE_MEMBER: MemberSettings(batch_cash_limit=150_000),
    STOPPING_MEMBER: MemberSettings(),
}
# In the order of their member ids.
MEMBERS = ORDINARY_MEMBERS | {
    MARKET_SELLER: MemberSettings(requires_match=True),
    MARKET_BUYER: MemberSettings(requires_match=True, sweep_threshold=10**12),
}
STANDBY_MEMBERS = (DEALER, DAILY_LIMIT_MEMBER, STOPPING_MEMBER)
FUNDED_ISINS = ("US0378331005", "US5949181045", "DE0007164600", "XS0000000017", "XS0000000025")
# Nobody holds it until the faults have ended.
UNFUNDED_ISIN = "GB0002634946"
# The market's seller gets less of it than it sells.
SCARCE_ISIN = "DE0001102580"
LEASE_TIMEOUT_SECONDS = 3
REPLICA_COUNT, GATEWAY_COUNT = 5, 2
FIRST_API_PORT, FIRST_GATEWAY_PORT, FIRST_PEER_PORT = 7300, 7600, 7700

COMMON_CONFIG = 'network_file = "../../network.toml"\nkey_file = "key.pem"\n'
# The defaults of docs/deployment.md.
LOG_RETENTION_OPTIONS = {"retained_log_bytes": 64 << 20, "max_retained_log_bytes": 4 << 30}
REPLICA_CONFIG = """data_directory = "data"
lost_replicas = []
[tuning]
snapshot_interval_batches = 5
[consensus]
""" + "".join(f"{key} = {value}\n" for key, value in LOG_RETENTION_OPTIONS.items())


def list_member_nodes(bic: str) -> list[str]:
    has_standby = bic in STANDBY_MEMBERS or bic in MARKET_MEMBERS
    return [f"members/{bic}", *([f"members/{bic}-standby"] if has_standby else [])]


def format_takeover_config(bic: str, node_index: int) -> str:
    if bic not in MARKET_MEMBERS:
        # The recorder chooses the active node itself.
        return "takes_over = false\n"
    config = f"lease_timeout_ms = {1000 * LEASE_TIMEOUT_SECONDS}\n"
    if bic == MARKET_SELLER:
        config += f'[peer]\nlisten_address = "127.0.0.1:{FIRST_PEER_PORT + node_index}"\n'
        config += f'address = "127.0.0.1:{FIRST_PEER_PORT + 1 - node_index}"\n'
    return config


def generate_key(network: RoutedNetwork, name: str) -> str:
    """Return the public key."""
    return str(re.findall("[0-9a-f]{64}", str(network.run_command("keygen", f"network/{name}")))[0])


def format_server_config(address: str) -> str:
    host, _, port = address.rpartition(":")
    listen_host = host if host.startswith("127.") else "0.0.0.0"
    return f'{COMMON_CONFIG}listen_address = "{listen_host}:{port}"\n'


def create_replica(network: RoutedNetwork, node: str, address: str) -> str:
    """Return the public key."""
    public_key = generate_key(network, node)
    config = f"id = {get_node_id(node)}\n{format_server_config(address)}{REPLICA_CONFIG}"
    network.get_config_path(node).write_text(config + network.format_console_config(node))
    return public_key


def create_gateway(network: RoutedNetwork, node: str, address: str) -> None:
    options = [f"--public-key={generate_key(network, node)}", f"--address={address}"]
    network.gateway_options[node] = [f"--id={get_node_id(node)}", *options]
    network.get_config_path(node).write_text(format_server_config(address))
    network.run_command("operator", "add-gateway", *network.gateway_options[node])
    network.start_nodes(node)


def create_member(network: RoutedNetwork, bic: str, first_port: int) -> None:
    primary_node, settings = f"members/{bic}", MEMBERS[bic]
    network.run_command("keygen", f"network/{primary_node}", "--bic", bic)
    admission_path = network.get_path(primary_node, "admission.toml")
    network.run_command("operator", "admit-member", admission_path)
    limits = {"batch": settings.batch_cash_limit, "daily": settings.daily_cash_limit}
    funding = "".join(f"{name}_cash_limit = {limit}\n" for name, limit in limits.items() if limit)
    if settings.sweep_threshold is not None:
        funding += f"sweep_threshold = {settings.sweep_threshold}\n"
    for index, node in enumerate(list_member_nodes(bic)):
        config_path, is_standby = network.get_config_path(node), node != primary_node
        if is_standby:
            config_path.parent.mkdir()
            shutil.copy(network.get_path(primary_node, "key.pem"), config_path.parent)
        config_path.write_text(
            f'{COMMON_CONFIG}data_directory = "data"\nstandby = {str(is_standby).lower()}\n'
            f"{format_takeover_config(bic, index)}[funding]\n{funding}"
            f'[api]\nlisten_address = "127.0.0.1:{first_port + index}"\ntoken_file = "api-token"\n'
        )
        network.start_nodes(node)


def create_genesis(network: RoutedNetwork, replica_addresses: list[str]) -> None:
    """Write `network.toml`, the first keys and each replica's configuration."""
    options = [
        f"--{name}-key={generate_key(network, name)}" for name in ("operator", "central-bank")
    ]
    for index, address in enumerate(replica_addresses):
        public_key = create_replica(network, f"replicas/{index + 1}", address)
        options.append(f"--replica={public_key}@{address}")
    network.run_command(
        "operator", "create-network", "network/network.toml", f"--currency={CURRENCY}", *options
    )


def found_local_network(network: RoutedNetwork) -> None:
    network.replicas = [f"replicas/{index + 1}" for index in range(REPLICA_COUNT)]
    create_genesis(network, [network.create_host(node) for node in network.replicas])
    network.start_nodes(*network.replicas)
    admit_parties(network, network.create_host)


def found_remote_network(network: RoutedNetwork, genesis_directory: Path) -> None:
    """Use the replicas that others run from the files of `create_genesis`."""
    directory = shutil.copytree(genesis_directory / "network", network.directory / "network")
    network.replicas = [f"replicas/{path.name}" for path in directory.glob("replicas/*")]
    admit_parties(network, lambda node: f"127.0.0.1:{FIRST_GATEWAY_PORT + get_node_id(node) - 1}")


def admit_parties(network: RoutedNetwork, allocate_address: Callable[[str], str]) -> None:
    network.wait_for_all_replicas()
    for arguments in (
        ("admit-issuer", generate_key(network, "depository")),
        ("admit-auditor", generate_key(network, "auditor")),
        ("list-instruments", "--issuer=1", *FUNDED_ISINS, UNFUNDED_ISIN, SCARCE_ISIN),
        ("parameters", f"--batch-interval-ms={BATCH_INTERVAL_MS}"),
        ("parameters", f"--funding-timeout-ms={BATCH_INTERVAL_MS * 6 // 5}"),
    ):
        network.run_command("operator", *arguments)
    network.gateways = [f"gateways/{index + 1}" for index in range(GATEWAY_COUNT)]
    for node in network.gateways:
        create_gateway(network, node, allocate_address(node))
    for index, bic in enumerate(MEMBERS):
        create_member(network, bic, FIRST_API_PORT + 2 * index)
    network.run_command("operator", "schedule")
