"""The conformance driver of the Python SDK."""

import asyncio
import ssl
import sys

from subspace import (
    Client, Listener, Options, RequestError, find_circularization_burn, messages as v1, plan_flight)


def encode_hex(data):
    return "x" + data.hex()


def format_location(location):
    values = (location.body_id, int(location.is_crashed), *location.position, *location.velocity)
    return ",".join(map(str, values))


class Driver(Listener):
    def __init__(self, writer):
        self.writer = writer
        self.client = None
        self.is_rendering = False
        self.located_count = 0
        for name in ("welcome", "epoch_change", "settings_change", "tracked_version",
                     "chat_message", "close"):
            setattr(self, f"on_{name}", lambda *message, name=name: self.send_event(name, *message))

    def send_line(self, *words):
        self.writer.write(" ".join(map(str, words)).encode() + b"\n")

    def send_event(self, name, message=v1.Logout()):
        self.send_line("event", name, encode_hex(message.SerializeToString()))

    def on_view_update(self, update):
        time, view = self.client.clock.estimate_time(), self.client.view
        if self.is_rendering:
            self.located_count += len(view.locate_vessels(time))

    async def refresh_token(self):
        self.token = asyncio.Future()
        self.send_event("token_request")
        return await self.token

    def send_reply(self, tag, outcome):
        error = outcome.exception()
        reply = v1.Reply(error=error.error) if isinstance(error, RequestError) else outcome.result()
        self.send_line(tag, encode_hex(reply.SerializeToString()))

    def connect_client(self, token, uses_only_given_urls, authority, *urls):
        if self.client:
            self.client.close()
        pem, follows = bytes.fromhex(authority[1:]).decode(), uses_only_given_urls == "0"
        self.client = Client(urls, bytes.fromhex(token[1:]).decode(), Options(
            listener=self, refresh_token=self.refresh_token, follows_redirects=follows,
            uses_advertised_addresses=follows,
            reports_plain_updates="--plain-updates" in sys.argv,
            ssl_context=ssl.create_default_context(cadata=pem) if pem else None))
        self.login = asyncio.gather(self.client.log_in(), return_exceptions=True)

    def run_command(self, tag, command, *words):
        client, answer = self.client, []
        data = bytes.fromhex(words[0][1:]) if words and words[0][0] == "x" else b""
        if command == "send":
            outcome = client.send(v1.Request.FromString(data))
            return outcome.add_done_callback(lambda _: self.send_reply(tag, outcome))
        if command == "connect":
            self.connect_client(*words)
        elif command == "close":
            client.close()
        elif command == "token":
            self.token.set_result(data.decode())
        elif command == "render":
            self.is_rendering = words[0] == "1"
        elif command == "stamp":
            answer = [client.clock.get_stamp()]
        elif command == "state":
            answer = [client.address or "-", client.time, int(client.clock.is_warping),
                      client.view.status, self.located_count]
        elif command == "locate":
            version = v1.VesselVersion.FromString(data)
            answer = [format_location(client.view.solar_system.locate(
                version.state.motion, version.stamp, int(words[1])))]
        elif command == "plan":
            version, system = v1.VesselVersion.FromString(data), client.view.solar_system
            arrival = plan_flight(system, version.state.motion, version.stamp).legs[0]
            burn = find_circularization_burn(system, arrival.motion, arrival.start_time)
            plan = plan_flight(system, version.state.motion, version.stamp, [burn])
            answer = [encode_hex(plan.SerializeToString())]
        elif command == "view":
            answer = [f"{encode_hex(version.SerializeToString())},{version.sequence},"
                      f"{encode_hex(version.state.payload)},"
                      + format_location(client.view.locate_vessel(vessel_id, int(words[0])))
                      for vessel_id, version in client.view.vessels.items()]
        self.send_line(tag, *answer)


async def main(port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=32 << 20)
    driver = Driver(writer)
    while line := await reader.readline():
        driver.run_command(*line.decode().split())


asyncio.run(main(int(sys.argv[-1])))
