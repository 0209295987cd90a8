"""A relay behind the lab's link, for paths between the sites that pass some traffic and not the rest.

It understands the framing of TLS records and nothing else.
"""

import asyncio
import functools
import re


class Relay:
    def __init__(self):
        self.largest_record = None  # A longer one is held up, with all that follows it, as TCP does when a path drops it.
        self._servers, self._writers = [], set()

    async def insert(self, link_settings):
        """Returns the link's settings, with every route between the sites a and b sent through this relay."""
        routes = link_settings.split("[[routes]]")
        for index, route in enumerate(routes):
            if sorted(re.findall(r'place = "(.*)"', route)) == ["a", "b"]:
                target = re.search(r'target = "(.*)"', route)[1]
                server = await asyncio.start_server(functools.partial(self._serve, target), "127.0.0.1", 0)
                self._servers.append(server)
                port = server.sockets[0].getsockname()[1]
                routes[index] = route.replace(f'target = "{target}"', f'target = "127.0.0.1:{port}"')
        return "[[routes]]".join(routes)

    def reset(self):
        for writer in self._writers:
            writer.transport.abort()

    def close(self):
        for server in self._servers:
            server.close()
        self.reset()

    async def _serve(self, target, reader, writer):
        writers, pumps = {writer}, []
        try:
            far_reader, far_writer = await asyncio.open_connection(*target.rsplit(":", 1))
            writers.add(far_writer)
            self._writers |= writers
            pumps = [asyncio.create_task(self._pump(*ends)) for ends in ((reader, far_writer), (far_reader, writer))]
            await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
        except (OSError, asyncio.CancelledError):
            pass
        for pump in pumps:
            pump.cancel()
        for each in writers:
            each.close()
        self._writers -= writers

    async def _pump(self, reader, writer):
        try:
            while not writer.is_closing():
                header = await reader.readexactly(5)
                record = header + await reader.readexactly(int.from_bytes(header[3:], "big"))
                while self.largest_record and len(record) > self.largest_record:
                    await asyncio.sleep(0.02)
                writer.write(record)
                await writer.drain()
        except (OSError, EOFError):
            pass
