# The calibration of a link failed under load

- **Found by** CI, where `test_link_limits_traffic_to_its_rate` failed once. The payload's share was corrected then, and a review found a second cause.
- **Cause.** The measurement read the clock, and then started `tc` for the byte counter. If the second `tc` started 60 ms later than the first, the rate exceeded the test's limit of 10.3 Mbit/s. A delay of 0.3 s gave 11.5.
- **Fix.** The interval encloses both readings. The round trip no longer includes the time of `tc`, which alone could have met its lower limit. The test's limits are unchanged.
- **Test.** `test_late_reading_of_the_counters_does_not_raise_the_measured_rate`.
