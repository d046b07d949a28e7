# G82: a domain whose name has an XML character could not start with a volume

- **Found by** an independent model tester of clients. Version 0.4.0 has it too.
- **Symptom:** the daemon refused the QEMU of a domain such as `R&D`.
- **Cause:** libvirt escapes `'`, `&`, `"`, `<` and `>` in the name of the pid file, so the hook reserved the sockets for a file that did not exist.
- **Fix:** the hook escapes them too.
- **Cost:** none.
- **Test:** `test_domain_name_may_have_xml_characters`.
