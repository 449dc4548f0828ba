"""Prints the change feed with only the standard library. Usage: watch.py CLIENT_JSON [CURSOR]"""

import http.client
import itertools
import json
import ssl
import struct
import sys
import time
import urllib.error
import urllib.request

FRAME_HEADER = struct.Struct(">BI")  # The flags and the length of the JSON that follows.
END_OF_STREAM_FLAG = 2
READ_TIMEOUT_SECONDS = 10  # A quiet feed sends a cursor each second.
TEMPORARY_CODES = {"unavailable", "resource_exhausted", "deadline_exceeded", "canceled", "aborted", "internal", "unknown"}


def read_responses(config, endpoint, request):
    """Yields the responses of one WatchTransfers stream. Exits after a permanent error."""
    body = json.dumps(request).encode()
    call = urllib.request.Request(
        endpoint + "/pollard.v1.LedgerService/WatchTransfers",
        FRAME_HEADER.pack(0, len(body)) + body,
        {"Authorization": "Bearer " + config["token"], "Content-Type": "application/connect+json"},
    )
    context = ssl.create_default_context(cadata=config.get("ca_certificate"))
    with urllib.request.urlopen(call, timeout=READ_TIMEOUT_SECONDS, context=context) as stream:
        while True:
            flags, length = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
            message = json.loads(stream.read(length))
            if flags & END_OF_STREAM_FLAG:
                break
            yield message
    if "error" in message and message["error"]["code"] not in TEMPORARY_CODES:
        sys.exit(f"{endpoint}: {message['error']}")


def watch_transfers(config_path, cursor=None):
    with open(config_path, "rb") as file:
        config = json.load(file)
    for endpoint in itertools.cycle(config["endpoints"]):
        try:
            for response in read_responses(config, endpoint, {"cursor": cursor} if cursor else {"fromHeight": 1}):
                # A real consumer stores the events' effects and the cursor in one transaction.
                if response["events"]:
                    print(json.dumps(response), flush=True)
                cursor = response["cursor"]
        except BrokenPipeError:  # Standard output is closed.
            return
        except (OSError, http.client.HTTPException, struct.error, json.JSONDecodeError) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500 and error.code != 429:
                raise
            print(f"{endpoint}: {error!r}", file=sys.stderr)
        time.sleep(0.2)


if __name__ == "__main__":
    watch_transfers(*sys.argv[1:])
