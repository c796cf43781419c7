# A DNS timeout dropped the cached address

**Found by** an independent review of the resolver, and reproduced with glibc 2.36, a search domain and a name server that drops that domain's queries.

**How it showed.** One lookup after the outage began, every dial of the name failed with `Name or service not known`.

**Cause.** getaddrinfo tries the name with and without the search domain, and reports the last answer. The resolver took that `EAI_NONAME` as proof that the name was deleted.

**Fix.** Only a successful lookup replaces an address.

**Cost.** A member whose name is deleted is dialled at its last address until the dialling peer restarts. TLS rejects another host there.

**Test.** `test_last_address_survives_a_timeout_that_a_search_domain_reports_as_an_unknown_name`.
