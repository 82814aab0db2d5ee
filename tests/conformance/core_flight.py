"""The tutorial's flight on the C ABI. Usage: core_flight.py URL TOKEN TOKEN

It runs in the directory of the unpacked subspace-core package, on messages generated from there.
"""

import ctypes
import random
import select
import socket
import struct
import sys
import time
from pathlib import Path

from subspace.core import core_pb2
from subspace.v1 import request_pb2, vessel_pb2

EARTH, FUEL, ORE = 4, 1, 2
# The count of a result, and then a SubspaceVessel up to its velocity.
VESSEL_LAYOUT = struct.Struct("<Q40x3d3d")

core = ctypes.CDLL(str(Path(__file__).resolve().with_name("libsubspace_core.so")))
core.subspace_create.restype = core.subspace_get_result.restype = ctypes.c_void_p
core.subspace_issue_stamp.restype = ctypes.c_int64
hosts = []


def get_time_ms():
    return ctypes.c_double(time.monotonic() * 1000)


def wait_until(predicate):
    while not (result := predicate()):
        for host in hosts:
            host.poll_core()
        time.sleep(0.005)
    return result


class Host:
    def __init__(self, url, token):
        options = core_pb2.Options(urls=[url], token=token, ignores_redirects=True,
                                   ignores_advertised_addresses=True,
                                   random_seed=random.getrandbits(64)).SerializeToString()
        self.client = ctypes.c_void_p(core.subspace_create(options, len(options), get_time_ms()))
        self.sockets, self.replies, self.chat_messages = {}, [], []
        hosts.append(self)
        wait_until(lambda: self.get_state().is_connected)

    def copy_result(self, size):
        return ctypes.string_at(core.subspace_get_result(self.client), size)

    def get_state(self):
        size = core.subspace_get_state(self.client, get_time_ms())
        return core_pb2.ClientState.FromString(self.copy_result(size))

    def get_stamp(self):
        return core.subspace_issue_stamp(self.client, get_time_ms())

    def find_vessel(self, vessel_id):
        size = core.subspace_find_vessel(self.client, ctypes.c_uint64(vessel_id))
        return vessel_pb2.VesselVersion.FromString(self.copy_result(size)) if size else None

    def locate_vessel(self, vessel_id, stamp):
        size = core.subspace_locate_vessel(
            self.client, ctypes.c_uint64(vessel_id), ctypes.c_int64(stamp))
        return VESSEL_LAYOUT.unpack_from(self.copy_result(size))[1:]

    def send_request(self, **kind):
        data = request_pb2.Request(**kind).SerializeToString()
        core.subspace_send(self.client, 1, data, len(data), get_time_ms())
        reply = wait_until(lambda: self.replies).pop()
        assert not reply.HasField("error"), reply.error
        return reply

    def poll_core(self):
        for connection_id in self.sockets:
            self.run_operation(connection_id, self.receive_bytes)
        size = core.subspace_poll(self.client, get_time_ms())
        output = core_pb2.Output.FromString(self.copy_result(size))
        for command in output.commands:
            self.run_operation(command.connection_id, self.run_command, command)
        for event in output.events:
            assert not event.HasField("close"), event.close
            if event.HasField("reply"):
                self.replies.append(event.reply)
            elif event.HasField("chat_message"):
                self.chat_messages.append(event.chat_message)

    def run_operation(self, connection_id, operation, *arguments):
        try:
            operation(connection_id, *arguments)
        except OSError as error:
            reason = str(error).encode()
            core.subspace_report_close(
                self.client, connection_id, reason, len(reason), get_time_ms())

    def receive_bytes(self, connection_id):
        if select.select([self.sockets[connection_id]], [], [], 0)[0]:
            if not (data := self.sockets[connection_id].recv(1 << 16)):
                raise ConnectionError("connection closed by the peer")
            core.subspace_receive(self.client, connection_id, data, len(data), get_time_ms())

    def run_command(self, connection_id, command):
        if command.HasField("open_url"):
            host, port = command.open_url.removeprefix("tcp://").split(":")
            self.sockets[connection_id] = socket.socket()
            self.sockets[connection_id].connect((host, int(port)))
            core.subspace_report_open(self.client, connection_id)
        elif command.HasField("write"):
            self.sockets[connection_id].sendall(command.write)
        else:
            self.sockets.pop(connection_id).close()


def make_state(x, y, z, vx, vy, vz):
    return dict(motion=dict(
        body_id=EARTH, x_mm=round(x * 1e3), y_mm=round(y * 1e3), z_mm=round(z * 1e3),
        vx_um_s=round(vx * 1e6), vy_um_s=round(vy * 1e6), vz_um_s=round(vz * 1e6)))


def main(url, alice_token, bob_token):
    alice, bob = Host(url, alice_token), Host(url, bob_token)
    stop_time = alice.get_state().time + 3_600_000
    alice.send_request(warp=dict(rate=100_000, stop_time=stop_time))
    wait_until(lambda: (state := alice.get_state()).time >= stop_time and not state.is_warping)
    everyone, price = dict(everyone=True), [dict(good_id=ORE, quantity=3)]
    depot = alice.send_request(launch=dict(stamp=alice.get_stamp(), vessel=dict(
        name="Depot", kind=vessel_pb2.VESSEL_KIND_STATION, port_count=1,
        state=make_state(7e6, 0, 0, 0, 7546, 0), cargo=[dict(good_id=FUEL, quantity=100)],
        offers=[dict(offer_id=1, gives=[dict(good_id=FUEL, quantity=10)], takes=price)],
        access=dict(docking=everyone, trading=everyone)))).write.vessel_id

    bob.send_request(sync=dict(player_id=alice.get_state().player_id,
                               focus=dict(vessel_id=depot)))
    offer = wait_until(lambda: bob.find_vessel(depot)).attributes.offers[0]
    stamp = bob.get_stamp()
    vessel = dict(name="Tug", state=make_state(*bob.locate_vessel(depot, stamp)), cargo=price)
    tug = bob.send_request(launch=dict(stamp=stamp, vessel=vessel)).write.vessel_id
    bob.send_request(dock=dict(visitor_id=tug, host_id=depot))
    bob.send_request(trade=dict(visitor_id=tug, host_id=depot, offer=offer, lot_count=1))

    cargo = bob.send_request(get_vessel=dict(vessel_id=tug)).vessel.version.attributes.cargo
    channel = dict(name="traffic")
    alice.send_request(join_channel=dict(channel=channel))
    bob.send_request(send_chat=dict(channel=channel, text=f"Bought {cargo[0].quantity} fuel"))
    print(wait_until(lambda: alice.chat_messages)[0].text)


if __name__ == "__main__":
    main(*sys.argv[1:])
