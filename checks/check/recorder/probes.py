"""Ways to look at a lab other than by NBD and the command line."""

import asyncio
import contextlib
import http.client
import re
import ssl
from pathlib import Path


def tls_context(credential=None):
    """Presents a credential, if any, and accepts whoever answers."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if credential:
        context.load_cert_chain(credential)
    return context


async def fetch(url, method="GET", credential=None, token=None, ticket=None):
    """Returns the status and the body, or None and the error if there was no answer in HTTP."""
    scheme, address, path = re.match(r"(\w+)://([^/]+)(.*)", url).groups()

    def blocking():
        options = dict(context=tls_context(credential)) if scheme == "https" else {}
        connection = (http.client.HTTPSConnection if options else http.client.HTTPConnection)(address, timeout=10, **options)
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        headers |= {"Twinsite-Command": ticket} if ticket else {}
        with contextlib.closing(connection):
            try:
                connection.request(method, path, "{}" if method == "POST" else None, headers)
                response = connection.getresponse()
                return response.status, response.read().decode(errors="replace")
            except (OSError, http.client.HTTPException) as error:
                return None, repr(error)

    return await asyncio.to_thread(blocking)


async def health(lab, name, path):
    return (await fetch(f"http://{lab.processes()[name]['metrics']}{path}"))[0]


async def metric(lab, name, series):
    _, text = await fetch(f"http://{lab.processes()[name]['metrics']}/metrics")
    found = re.search(rf"(?m)^twinsite_{re.escape(series)} (\S+)", text)
    return found and float(found[1])


def listener(lab, name):
    host, port = re.search(r'(?m)^listen = "(.*):(\d+)"', lab.settings(name).read_text()).groups()
    return host, int(port)


def peak_memory_mib(lab, name):
    status = Path(f"/proc/{lab.processes()[name]['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


async def eventually(look, wanted, seconds=15):
    """Returns what `look` gives as soon as that is `wanted`, or when the time is up."""
    deadline = asyncio.get_running_loop().time() + seconds
    while (saw := await look()) != wanted and asyncio.get_running_loop().time() < deadline:
        await asyncio.sleep(0.2)
    return saw
