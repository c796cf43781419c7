# Unknown query parameters

- **Found by** an independent test of the clients: `GET /v1/updates?state=rejected` returned deferred updates.
- **Cause.** Only handlers with parameters checked the query.
- **Fix.** A middleware refuses a query on every other API route.
- **Cost and limits.** A client that added a parameter gets 400.
- **Test.** tests/api/test_request_limits.py
