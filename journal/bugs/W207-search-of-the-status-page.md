# W207: the status page's search missed volumes

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom:** no search found a capital outside ASCII in a VM's name, and none found the `local` or `remote` that a row shows.
- **Cause:** the page converted the text to lower case by Unicode's rules, and the service converted the name by ASCII's. The locality was not compared.
- **Fix:** the page sends the text unchanged, and the service converts it and the VM's name with the locale `C.UTF-8`. It also compares the locality.
- **Test:** `SearchFindsLocalityAndIgnoresTheCaseOfNonAsciiVmNames`.
