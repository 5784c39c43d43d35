# follower-exits-on-proxy-error

**Found by** a model's review.

**Symptom.** `repo changes --follow` exited on a load balancer's 502 or 504, and so did the commands that wait for a move or a drain.

**Cause.** `ApiException.isTransient` accepted only 503.

**Fix.** It accepts all three. The feed's 409 still ends the command: it means that the directory was never upgraded. `repo import --follow` retries every failure of a repository, and needed no change.

**Test.** `FollowChangesTest`.

**Cost.** None.
