# The search box ignored the tilde of a name with an apostrophe

**How it showed.** `O'Mally~` was an exact search, as were `H5N2~` and `word~,`. `smyth-jones~` found nothing even with a field's name.

**Cause.** Only letters could come before a tilde, and nothing after it. The word was then compared whole with terms that the analyzer had cut or stemmed.

**Fix.** Any word may have a tilde. `Fuzziness.nearTyped` also looks for the terms that the field makes of it.

**Test.** `SearchBoxTest`, and the real passages of `SearchBoxPropertiesTest`.

**Cost.** None for a word that is one term.
