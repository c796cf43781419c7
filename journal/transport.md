# Transport: mutual TLS on a non-blocking socket

## Problem
In a 1,000-peer fleet on one machine, each peer does 1 to 3 handshakes, a few hundred 50-byte frames and
about 8 MB of payloads of 256 KB to 1 MB per round. It has about 40 connections and 60 MB of memory.
An idle uvloop TLS connection is small, but the question was what a connection costs after it has carried
a payload.

All figures are from real processes on loopback: Python 3.11.7, OpenSSL 3.0.19, uvloop 0.24, a 32-core AMD
EPYC VM with other jobs running (load average 5 to 27). The same code varied by up to a factor of 2, so
options were timed alternately, and a difference under about 15% in the stream tables is noise. Repeat with
`python experiments/transport_options.py stream` or `handshake`.

## Who drives the socket
Two processes, 40 connections used in turn, one payload in flight. CPU, page faults and RSS growth are summed
over both ends. The receiver keeps payloads until it has 4 MiB, then frees them. Median (minimum to maximum)
of 7 runs.

| option | µs per small frame | ms per 4 MiB, 256 KiB payloads | ms per 4 MiB, 1 MiB payloads | RSS growth, 256 KiB / 1 MiB |
| --- | --- | --- | --- | --- |
| uvloop's TLS transport, `BufferedProtocol`, shared receive buffer | 71 (55 to 87) | 13.3 (11.1 to 17.7) | 13.0 (9.2 to 18.6) | 50 / 96 MB |
| **`ssl.SSLSocket` on `add_reader`** (chosen) | 80 (60 to 97) | 14.8 (12.1 to 15.9) | 12.9 (9.7 to 13.8) | 12 / 12 MB |
| the same with `TCP_CORK` around payloads | 79 (68 to 98) | 13.5 (12.3 to 16.4) | 14.6 (11.6 to 15.6) | 12 / 12 MB |
| corked, with `numpy.empty` in place of the zero-filled `bytearray` | 75 (65 to 124) | 15.6 (12.9 to 17.9) | 14.0 (11.0 to 15.5) | 12 / 12 MB |

Every option grows by 11 to 12 MB with small frames alone, so that part is not payload buffers.

Memory decides. With uvloop's transport, a connection that has carried 1 MiB payloads keeps about 2 MB over
its two ends: 85 MB for 40 connections, more than a peer's whole budget. The bare socket keeps nothing.
OpenSSL decrypts each record into the payload's own buffer, and the sender passes views of the caller's buffer.

Wrong guesses:
- Avoiding two copies per direction would save CPU. It did not: the bare socket makes a Python call and one or
  two system calls for each 16 KiB record, which cancels the gain. uvloop may even be 10% cheaper on small frames.
- `TCP_CORK` would save wake-ups on loopback. It was in the first version, gained nothing, and was removed.
- Zero-filling a payload buffer would matter. The page faults cost more, and they occur either way.

## Page faults
The receiver took 1,000 faults per 4 MiB: glibc returns freed payloads to the kernel and maps them again.
With `MALLOC_MMAP_THRESHOLD_=8388608 MALLOC_TRIM_THRESHOLD_=16777216` and no other change:

| `ssl.SSLSocket` | faults per 4 MiB | ms per 4 MiB, 256 KiB / 1 MiB payloads | RSS growth |
| --- | --- | --- | --- |
| default allocator | 1,000 | 14.8 / 12.9 | 12 MB |
| raised thresholds | 32 | 12.0 / 10.8 | 16 MB |

That is 16 to 19% less CPU for 4 MB more memory (the two ran side by side). It is a setting of the whole
process, so the transport does not apply it. A buffer pool does not fit, because the frame handler owns each
payload and never returns it.

## Cipher
`openssl speed` on 16 KiB blocks gave 2.3 GB/s for AES-128-GCM and 1.8 GB/s for AES-256-GCM (one run). End to
end, with the suite forced through `OPENSSL_CONF`, AES-128 took 13.7 / 14.1 ms per 4 MiB against 14.8 / 12.9:
no measurable gain. Python 3.11 has no call that selects a TLS 1.3 suite, so the default (AES-256-GCM) stays.
Kernel TLS could not be measured, because this kernel lacks it.

## Handshake
CPU of both ends over memory BIOs, 40 alternating batches of 10.

| option | minimum | median | maximum |
| --- | --- | --- | --- |
| **ECDSA P-256, no session tickets** (chosen) | 5.0 ms | 8.5 ms | 10.0 ms |
| Ed25519 | 5.0 | 8.6 | 10.0 |
| RSA 2048 | 5.8 | 9.3 | 10.9 |
| P-256 with the default 2 tickets | 5.8 | 9.4 | 10.8 |
| P-256, one self-signed certificate (a bound on omitting the CA from the chain) | 4.1 | 7.3 | 9.0 |

The key type matters far less than expected. P-256 ties with Ed25519 and is supported by more tools. Turning
tickets off saves 9%.

Omitting the CA from the chain would save at most 1.2 ms of a handshake, or about 0.1 s of a 1,000-peer round
on 32 cores (computed). OpenSSL adds the CA from the trust store by itself, and Python does not expose
`SSL_MODE_NO_AUTO_CHAIN`. Separate CAs for the client and server roles should avoid it, but would double
every peer's certificates. Not built.

## Key exchange
The table above missed the largest cost. The OpenSSL configuration of these VMs lists P-384 first, which OpenSSL 3.0 computes slowly.
Timing each step of a handshake showed it: the client spent 0.76 ms before it had seen any certificate. CPU of both ends over memory BIOs, in 4 alternating batches of 60:

| group | ms |
| --- | --- |
| the host's default, P-384 | 4.8 to 5.3 |
| **P-256** (chosen) | 1.4 to 1.9 |
| X25519 | 1.3 to 2.0 |

A host with OpenSSL's own default, X25519, gains nothing. P-256 has the strength of the certificates, and every TLS 1.3 server must support it.
Only the client names it, so a peer of an earlier release needs no second round trip in either direction. From OpenSSL 3.5 on, the default is
a post-quantum hybrid that naming a group would turn off, so the host's choice stays.

## Other decisions
- **Wire version.** Each end sends an 8-byte preamble after the handshake and does not wait for the other's.
  ALPN was rejected because after a mismatch neither end could name the other's version.
- **Reading after a reset.** After a TCP reset, uvloop calls the reader once and stops polling: a probe that
  read one byte per callback got 1 byte of 4 and never saw the error. So the reader always continues until
  the socket would block, and reschedules itself after 64 records. The first test of this passed with the
  rescheduling removed, because the reset discarded the frames that the sender had not yet transmitted. It
  now waits for their acknowledgement, and fails without the rescheduling.
- **No clock.** Certificates are valid from 1950 to 9999, so expiry cannot be the means of locking a peer out.
- **Bounds.** 2,048 inbound connections or half the descriptor limit, 20 s per handshake, 64 MiB queued per
  connection, 128 KiB unsent in the kernel. TCP keepalive closes the connections of a box that lost power.

## Resulting unit costs
`python benchmarks/unit_costs.py` at `7ee76b8` (now part of `benchmarks.roofline`), both ends in one process (so without cross-process wake-ups), median
(minimum to maximum) of 3: handshake 7.2 ms (6.3 to 7.3), small frame 21 µs (20 to 24), 4 MiB 6.7 ms
(6.4 to 8.8).

From these and the two-process figures, 2 handshakes, 300 frames and 8 MB cost 35 to 70 ms of CPU per peer:
1.1 to 2.2 s per round for 1,000 peers on 32 cores (computed, not measured).
