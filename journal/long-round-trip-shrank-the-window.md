# A long round trip shrank the window of a download

**Found by** the simulator, once its tests had round trips of 600 ms.

**How it showed.** A returning box needed 126 s for 400 MB on a link that carries it in 16 s. `init` gives no warning for that.

**Cause.** The flow control keeps the delay of a request at 0.5 s, and took the round trip for a queue. So the window fell to its minimum, and only two chunks were in flight. With 80 MB those nearly fill 30 Mbit/s, which hid it.

**Fix.** A download subtracts the part of the round trip above 0.25 s. That is the fastest reply to a small request from any other site, since a bulk reply includes the time on the link.
If even that took over 0.8 s, it is taken for a queue, and nothing is subtracted. Links with shorter round trips are unaffected.

**Result.** 52 s (simulated, 9 peers). Not measured on real TCP.

**Still open.** Each source gets two requests at a time, so the same download from a fleet of 5 takes over 60 s. Uploads still count the round trip as a queue.

**Test.** `test_large_model_arrives_in_time_at_a_round_trip_of_600_ms`. Its case with few sources is expected to fail.
