# Python took a response that ended inside its headers for an empty one

Status: fixed

**Found by** a model testing the clients.

**Symptom.** `save_statement` wrote 0 bytes and returned. `withdraw` applied, and raised `msgspec.DecodeError`.

**Cause.** `http.client` takes the end of the connection for the end of the headers, and then for the end of a body without a length.

**Fix.** A response with neither `Content-Length` nor chunking counts as lost, whatever its status. The node always sends one of them.

**Cost.** A reverse proxy that delimits responses by closing the connection no longer works. Through one, a cut statement could not be told from a whole one.

**Test.** `test_response_that_ends_inside_its_headers_counts_as_lost` in `clients/python/tests/test_failures.py`.
