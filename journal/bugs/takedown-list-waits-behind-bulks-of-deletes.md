# A list of takedowns waited behind bulks of deletes

**Found by** a tester, a model, who saw a wait of 60 s. Beside 16 clients that each sent bulks of 20,000 deletes, lists of 1,000 and 5,000 takedowns took 11 to 20 s. Single takedowns and lists of under 16 KiB did not wait.

**Cause.** Deletes and takedowns shared one lane, whose room goes to the oldest body first.

**Fix.** Takedowns have a lane of their own. A bulk is in it until its first delete or put.

**Cost.** The lanes together can hold a quarter of the bulks' room and one body more. I first halved the room of deletes to make up for it, and their bulks then got 429.

**Test.** `LanesTest.aListOfTakedownsPassesBulksOfDeletesThatFillTheirRoom`.
