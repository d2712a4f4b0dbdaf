# A section sign after a connector dropped the distance

**How it showed.** `immunity /3 § 1983` found both words anywhere. So did `immunity /3 the state` in a stemmed field.

**Cause.** The lone sign was the right side. No field indexed it, so it was left out, and its connector with it.

**Fix.** Signs that stand apart belong to the word beside them. A side of which a field indexes nothing gets a 400, unless a sub-field keeps it.

**Test.** `ConnectorsTest`, and the real passages of `SearchBoxPropertiesTest`.

**Cost.** A chain with a stop word for a side is refused, where it was silently shortened.
