# Where sentences end

**The problem.** `/s` took a full stop before a capital for a sentence's end unless a single letter or one of some 130 listed words stood before it. On the real sample `"mr justice"` had 1,254 hits and `mr /s justice` 722. No list holds every reporter and party.

**How it was measured.** The sample has 200,000 such stops inside a line or at its end that the old rule took for ends. A word was model-labelled as an abbreviation if over 70% of its uses have a stop, and either 15% of those come before no capital or a model knew it. That misses many, such as "Penn." and "Calif.", so a model also read 25 of each sign's other cases. The signs were counted by a script, with the old list alone and with short meaning seven letters. Four of the nine wrong cases of that sign had seven, so the limit is six.

| sign | stops it takes back | labelled as abbreviations | of 25 others, those that are too |
| --- | --- | --- | --- |
| A listed word in capitals | 2,975 | 2,936 | 25, all "ET AL." and "EX REL." |
| A word with no vowel, not in capitals | 716 | 631 | 15 |
| A short word with a capital, before another with a stop | 2,138 | 1,263 | 16 |
| None of these | 194,083 | 1,004 | |

So the three signs find 83% of the labelled abbreviations that the list missed, and about one in 17 of the stops that they take back ends a sentence. Many of those come before a citation. Nearly half of the rest are "Messrs." and "Reorg.", which joined the list with some thirty others. Then come "etc." and "ibid.", which do end sentences.

Eight of the ten wrong cases without a vowel had two letters, such as "km." and the label "Lc.", and a test's invented words of two letters lost their sentences too. So both signs of shape now need three letters, and a dozen abbreviations of two are listed.

None of the three counts before a word such as "The" or "See", so "the INS. The court" is still two sentences.

| not built | why |
| --- | --- |
| Compare the list without case | "no.", "art." and "ill." end sentences. |
| End a sentence only before a known first word | 52,854 stops come before another word, and nearly all end one. |
| Learn abbreviations from each document | It would read all of each candidate, and a caption has too little text. |

## Details of the behaviour

For the connectors, an abbreviation is a single letter, a usual one even in capitals ("ACME CORP. HOLDINGS"), three letters or more with no vowel, or a short name before another that is cut ("Harv. L. Rev."). A lone sign such as `§` belongs to the word beside it.

For snippets, a sentence ends at `.`, `!` or `?` before a space and anything but a digit or a small letter, or at the full stop of Chinese, Japanese or Hindi. A full stop after a single letter ends none, as in "Roe v. Wade".
