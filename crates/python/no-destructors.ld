/* A daemon thread can keep a connection working while the process exits. After the destructors of
   AWS-LC, a thread's first TLS handshake calls abort. Python never unloads a module, so it needs none. */
SECTIONS { /DISCARD/ : { *(.fini_array .fini_array.*) } } INSERT AFTER .text;
