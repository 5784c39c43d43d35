# documents-contradict-each-other

**Found by** a model that listed every promise in the documents.

| Subject | Contradiction | Now |
|---|---|---|
| The audit log | The CLI reference promised every operator action; the runbook excepted two offline commands | The reference names the exception. Those commands run where no directory can be assumed |
| A directory rebuild | The guarantees promised every name; the design named `recovered/ID` | The guarantees list that case. [The usual cause](rename-frees-name-of-old-copy.md) is fixed |
| Damage that needs an operator | The guarantees omitted the damage at which a member refuses to start | They list it |
| Data at risk | The guarantees omitted the three commands that accept data loss | They list them |
| Limits | Every excess was said to get a message, though NBD disconnects or waits | The introduction refers to the tables |

Only documents changed. `DocumentationLinksTest` checks the new links.
