"""Standard error after an untrusted certificate."""

import subprocess
import tomllib

from local_network import check_equal


def create_certificate(directory, name):
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"]
    command += ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


def test_standard_error_has_only_the_json_error(network):
    path = network.get_config_path(network.buyer_node)
    api = tomllib.loads(path.read_text())["api"]
    create_certificate(path.parent, "api")
    network.stop_node(network.buyer_node)
    tls = '\n[api.tls]\ncertificate_file = "api.crt"\nkey_file = "api.key"\n'
    path.write_text(path.read_text() + tls)
    network.start_nodes(network.buyer_node)
    network.wait_for_member(network.buyer)

    options = ["--url", f"https://{api['listen_address']}"]
    options += ["--token-file", path.parent / api["token_file"]]
    result = network.run_process("balances", *options, "--json")
    check_equal("the exit code", result.returncode, 1)
    assert len(result.stderr.splitlines()) == 1, result.stderr
