/* Takes the static initializers of the daemons' libraries out of the process's start-up, which can
   be part of a migration's pause. main.cc runs them for the commands that may need them. */
SECTIONS {
  .deferred_init_array : {
    deferred_initializers_begin = .;
    KEEP(*libremora_etcd.a:etcd_channels.cc.o(.init_array))
    KEEP(*libgrpc*.a:*(.init_array))
    KEEP(*librocksdb.a:*(.init_array))
    KEEP(*libgflags.a:*(.init_array))
    deferred_initializers_end = .;
  }
} INSERT AFTER .init_array;
