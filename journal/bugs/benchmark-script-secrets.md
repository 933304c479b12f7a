# The benchmark script gave every host all secrets

- **Found by** a developer (a model), who listed it as not done.
- **How it showed.** Each host had the authority's key and the token, and the token was the password of a store on plain HTTP.
- **Cause.** One folder served all roles.
- **Fix.** The step `secrets` makes each host's folder from its roles, with a random password for the store. The other steps refuse a folder with the authority's key.
- **Test.** `BenchmarkScriptTest`
