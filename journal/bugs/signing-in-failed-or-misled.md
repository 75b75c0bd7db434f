# Signing in failed with common providers, or misled

The check of the clients found six forms, with a mock that behaves as AD FS, Entra ID and Keycloak are documented to. Sign-on had met only one real provider, the library `oidc-provider`. That is still so, and the manual now says it.

| what was seen | cause | fix |
| --- | --- | --- |
| Nobody could sign in where groups need a scope of their own. | The list of scopes was fixed, and was empty if the provider listed none. | `--oidc-scopes`. A provider that lists none is asked for the standard's. |
| `bracket login` polled for 15 minutes after the person had declined. | Each error that we did not list was taken for passing trouble. | Only the two errors of passing trouble are. The rest end the sign-in, as RFC 8628 says. |
| A failing userinfo gave a message with no remedy, and then `invalid_grant`. | The command tried again with the spent code. | It is final, and names the claims that the ID token has. We did not go on without userinfo, since a person's name would then depend on whether that is up. |
| Python ignored `bracket login`. | It never read the saved sign-ins. | It reads them, and sends a token only to its own site. |
| Someone in over 200 groups was "in no group". | `_claim_names` was ignored. | The refusal says so, with the remedy. |
| An unverified address was called unsent. | It was deleted before the claims were listed. | The refusal gives the true reason. |

## Tests

New rows of `TestOnlyTheProvidersOwnFreshWordIsTaken`, `TestScopesAreThoseGivenOrElseTheUsualOnesThatAreOffered` and the Python client's `test_sign_ins.py` failed before. The six cases hold.
One row was changed: `invalid_client` now gives 401 with the same advice, where it gave 502. So the commands of earlier releases stop polling too.

## What is left

AD FS may also want `response_mode=form_post` for the console. No real AD FS was at hand.
