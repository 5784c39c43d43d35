# Revoking the tokens that a token issued

## Problem

An admin token for `*` issues tokens. Revoking it left those valid, so whoever held a leaked token could keep access by issuing
another first. The operator had to search the event log, while the holder issued more.

| Option | Verdict |
|---|---|
| The directory stores each token's issuer, and a revocation walks the tree | Not built. One log entry would do unbounded work, and every gateway would keep every descendant's id |
| Gateways cache the issuer of every token | Not built. Memory grows with the tokens issued, and a new token needs a lookup |
| Issued admin tokens cannot issue | Not built. A service that issues users' tokens would need a token that never expires |
| The token carries the ids of its issuers | Chosen. No directory state, and no race between issuing and revoking |

The cost is 16 bytes and one hash lookup for each issuer, so the chain is limited to 8. A token without an issuer keeps format 1.
Tokens issued before this change name no issuer and must be revoked one by one.
