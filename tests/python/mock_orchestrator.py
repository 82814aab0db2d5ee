"""Runs the pods of packaging/kubernetes as processes in namespaces, with DNS and a load balancer.

It changes the mounts and the network of its own namespaces, which must not be the machine's.
"""

import itertools
import json
import os
import re
import shlex
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import yaml

from local_cluster import PROGRAM
from paths import REPOSITORY

MANIFEST_DIRECTORY = REPOSITORY / "packaging/kubernetes"
SUBNET = "10.64.0"
# Of the name server, the load balancer and the test itself.
BRIDGE_ADDRESS = f"{SUBNET}.1"
GATEWAY_ADDRESSES = [f"{SUBNET}.{number}" for number in range(200, 208)]
Json = dict[str, Any]


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def read_instruction(name: str) -> list[str]:
    recipe = (REPOSITORY / "packaging/Containerfile").read_text()
    return json.loads(re.findall(rf"^{name} (.*)", recipe, re.MULTILINE)[0])


def load_pod_spec(workload: str) -> Json:
    documents = yaml.safe_load_all((MANIFEST_DIRECTORY / f"{workload}.yaml").read_text())
    return next(item["spec"]["template"]["spec"] for item in documents
                if "template" in item["spec"])


class Pod:
    """One container, whose program is process 1 and has its own host name, address and mounts."""

    def __init__(self, orchestrator: "Orchestrator", workload: str, name: str, address: str,
                 variables: dict[str, str]) -> None:
        self.name, self.address = name, address
        self.log_file = orchestrator.directory / f"{name}.log"
        spec = load_pod_spec(workload)
        self.container = spec["containers"][0]
        self.link = f"pod{next(orchestrator.link_numbers)}"
        run_shell(f"""ip netns add {self.link}
            ip link add {self.link} type veth peer name eth0 netns {self.link}
            ip link set {self.link} master cluster up
            ip -n {self.link} address add {address}/24 dev eth0
            ip -n {self.link} link set eth0 up
            ip -n {self.link} link set lo up
            ip -all netns exec ip neighbor flush all >/dev/null; ip neighbor flush all""")
        secret_names = {volume["name"]: volume["secret"]["secretName"]
                        for volume in spec["volumes"] if "secret" in volume}
        script = [f"hostname {name}"]
        for mount in self.container["volumeMounts"]:
            source = orchestrator.directory / secret_names.get(mount["name"], f"volume-{name}")
            source.mkdir(exist_ok=True)
            script.append(f"mkdir -p {mount['mountPath']}")
            script.append(f"mount --bind {'-r' * mount.get('readOnly', False)} {source} "
                          + mount["mountPath"])
        arguments = self.container.get("args", read_instruction("CMD"))
        script.append("exec " + shlex.join(read_instruction("ENTRYPOINT") + arguments))
        cpu_count = int(self.container.get("resources", {}).get("limits", {}).get("cpu", 1))
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(
                ["ip", "netns", "exec", self.link,
                 "taskset", "-c", orchestrator.take_cpus(cpu_count),
                 "unshare", "--uts", "--mount", "--pid", "--fork", "sh", "-ec", "\n".join(script)],
                env=self.make_environment() | variables, stdout=log, stderr=log)

    def make_environment(self) -> dict[str, str]:
        environment = {"PATH": f"{PROGRAM.parent}:/usr/sbin:/usr/bin"}
        if "envFrom" in self.container:
            kustomization = yaml.safe_load((MANIFEST_DIRECTORY / "kustomization.yaml").read_text())
            environment.update(literal.split("=", 1)
                               for literal in kustomization["configMapGenerator"][0]["literals"])
        fields = {"metadata.name": self.name, "status.podIP": self.address,
                  "metadata.labels['apps.kubernetes.io/pod-index']": self.name.split("-")[-1]}
        for variable in self.container.get("env", []):
            environment[variable["name"]] = (
                fields[variable["valueFrom"]["fieldRef"]["fieldPath"]] if "valueFrom" in variable
                else re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], variable["value"]))
        return environment

    def passes_probe(self, kind: str) -> bool:
        probe = self.container[kind]["httpGet"]
        port = next(port["containerPort"] for port in self.container["ports"]
                    if port["name"] == probe["port"])
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))
        try:
            with opener.open(f"{probe['scheme'].lower()}://{self.address}:{port}{probe['path']}",
                             timeout=5):
                return True
        except OSError:
            return False

    def is_ready(self) -> bool:
        assert self.process.poll() is None, self.log_file.read_text()
        return self.passes_probe("livenessProbe") and self.passes_probe("readinessProbe")

    def send_signal(self, number: signal.Signals) -> None:
        os.kill(int(subprocess.check_output(["pgrep", "-P", str(self.process.pid)])), number)

    def wait_for_exit(self) -> int:
        exit_code = self.process.wait(120)
        run_shell(f"ip link delete {self.link}; ip netns delete {self.link}")
        return exit_code


class Orchestrator:
    def __init__(self, directory: Path) -> None:
        assert os.getpid() == 1, "run this through test_orchestrator.py"
        self.directory = directory
        self.link_numbers = itertools.count()
        self.cpus = itertools.cycle(sorted(os.sched_getaffinity(0)))
        self.free_addresses = (f"{SUBNET}.{number}" for number in range(10, 200))
        self.data_pods: dict[int, Pod] = {}
        (directory / "resolv.conf").write_text(f"nameserver {BRIDGE_ADDRESS}\n")
        (directory / "records").write_text("")
        run_shell(f"""mount --bind {directory}/resolv.conf /etc/resolv.conf
            mount -t tmpfs none /run
            mount -t tmpfs none /var/lib
            ip link set lo up
            ip link add cluster address 02:00:00:00:00:01 type bridge
            ip address add {BRIDGE_ADDRESS}/24 dev cluster
            ip link set cluster up""")
        self.name_server = subprocess.Popen([
            "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
            "--local=/#/", f"--addn-hosts={directory}/records", "--log-facility=/dev/null",
            f"--host-record=play.example.com,{BRIDGE_ADDRESS}"], stderr=subprocess.DEVNULL)

    def take_cpus(self, count: int) -> str:
        return ",".join(map(str, itertools.islice(self.cpus, count)))

    def start_load_balancer(self, proxy_option: str) -> subprocess.Popen[bytes]:
        lines = ["global", "nbthread 1", "maxconn 200", "defaults", "mode tcp", "retries 3",
                 "option redispatch 1", "timeout connect 1s", "timeout client 1m",
                 "timeout server 1m", "timeout check 5s"]
        for port in (7400, 7403):
            lines += [f"listen port{port}", f"bind {BRIDGE_ADDRESS}:{port}", "balance roundrobin",
                      "option httpchk GET /readyz"]
            lines += [f"server {address} {address}:{port} {proxy_option} check port 7402 check-ssl "
                      "verify none inter 300ms fall 1 rise 1" for address in GATEWAY_ADDRESSES]
        (self.directory / "haproxy.cfg").write_text("\n".join(lines) + "\n")
        return subprocess.Popen(["haproxy", "-q", "-db", "-f", self.directory / "haproxy.cfg"])

    def start_data_pod(self, ordinal: int) -> Pod:
        """Each start has a new address, and the volume of the ordinal."""
        pod = self.data_pods[ordinal] = Pod(
            self, "data", f"data-{ordinal}", next(self.free_addresses), {})
        (self.directory / "records").write_text("".join(
            f"{pod.address} {pod.name}.data.subspace.svc data.subspace.svc\n"
            for pod in self.data_pods.values()))
        self.name_server.send_signal(signal.SIGHUP)
        return pod

    def start_gateway_pod(self, index: int, variables: dict[str, str]) -> Pod:
        return Pod(self, "gateway", f"gateway-{index}", GATEWAY_ADDRESSES[index], variables)

    def run_init_job(self) -> int:
        return Pod(self, "init", "init", next(self.free_addresses), {}).wait_for_exit()
