package org.hollowmere.core.router;
public class Hooks {
  public static VirtualNetwork net(int kbit){ return new VirtualNetwork(5,10,kbit);}
  public static Machine end(VirtualNetwork n){ Machine m=n.join(n.bootstrap(),100_000); m.becomeHiddenServer(); return m;}
}
